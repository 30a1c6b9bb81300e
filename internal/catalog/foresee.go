package catalog

import (
	"sync"

	"github.com/lockvault/lockvault/internal/kv"
)

// Foresee implements rsm.Foresee for the commands of a small backup. It changes nothing,
// so a key that it misses or mistakes costs only time.
func Foresee(store kv.Warmer, commands [][]byte) {
	s := seers.Get().(*seer)
	defer seers.Put(s)
	for _, raw := range commands {
		if len(raw) > 0 && raw[0] == formatVersion {
			s.see(raw[1:], true)
		}
	}
	store.Warm(s.keys)

	// What those keys hold leads to others.
	first := len(s.keys)
	for _, head := range s.heads {
		if position := store.Get(head); len(position) >= idSize {
			s.wantParent(position[len(position)-idSize:])
		}
	}
	for _, upload := range s.uploads {
		s.wantHead(fieldIn(store.Get(upload), uploadSource))
	}
	store.Warm(s.keys[first:])
	s.space, s.keys, s.heads, s.uploads = s.space[:0], s.keys[:0], s.heads[:0], s.uploads[:0]
}

var seers = sync.Pool{New: func() any { return new(seer) }}

type seer struct {
	space          []byte
	keys           [][]byte
	heads, uploads [][]byte // the keys of Begins and Commits whose values name others
}

func (s *seer) see(command []byte, mayNest bool) {
	var id []byte
	for f := (fields{rest: command}); f.next(); {
		switch f.number {
		case commandID:
			id = f.bytes
		case commandBatch:
			for inner := (fields{rest: f.bytes}); mayNest && inner.next(); {
				s.see(inner.bytes, false)
			}
		case commandBegin:
			s.want(uploadTable, id)
			s.want(backupTable, id)
			s.heads = append(s.heads, s.wantHead(fieldIn(fieldIn(f.bytes, beginUpload), uploadSource)))
		case commandJoin:
			s.want(uploadTable, id)
			s.want(backupTable, id)
			s.wantParent(fieldIn(f.bytes, uploadParent))
		case commandCommit:
			s.uploads = append(s.uploads, s.want(uploadTable, id))
			s.want(backupTable, id)
			s.want(intentTable, id)
		case commandDecide:
			s.want(uploadTable, id)
			s.want(backupTable, id)
			s.wantHead(fieldIn(fieldIn(f.bytes, decideBackup), backupSource))
		case commandSettle:
			s.want(intentTable, id)
		}
	}
}

func (s *seer) want(t table, rest []byte, end ...byte) []byte {
	from := len(s.space)
	s.space = append(append(t.after(s.space), rest...), end...)
	s.keys = append(s.keys, s.space[from:])
	return s.space[from:]
}

func (s *seer) wantHead(source []byte) []byte { return s.want(headTable, source, 0) }

func (s *seer) wantParent(id []byte) {
	s.want(backupTable, id)
	s.want(intentTable, id)
}
