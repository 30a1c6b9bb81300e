package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/summed"
)

// A node keeps the nudges that it owes in a file, which docs/formats/index.md describes. Without it, a cluster that stopped
// just after a backup could lack that backup's entries, and an owner that missed a drop could keep an erased name, and not know.
const (
	untoldFile    = "untold"
	untoldVersion = 1
	untoldLimit   = 16 << 20
)

// The bits of a nudge's last byte. All but the first are of format level 4.
const (
	soleBit      = 1 << iota
	dropsBit     // drops were missed
	onlyDropsBit // and nothing else was
	bothBit      // by both copies of the site
)

func (w missedWrite) appendNudge(rows []byte) []byte {
	var bits byte
	if w.sole {
		bits |= soleBit
	}
	if w.drops != 0 {
		if bits |= dropsBit; w.since == whole {
			bits |= onlyDropsBit
		}
	}
	if w.both {
		bits |= bothBit
	}
	return append(binary.BigEndian.AppendUint64(append(rows, w.id[:]...), uint64(w.anySince())), bits)
}

func gapIn(nudge []byte) gap {
	since, bits := int64(binary.BigEndian.Uint64(nudge[idBytes:])), nudge[len(nudge)-1]
	missed := gap{since: since, sole: bits&soleBit != 0, both: bits&bothBit != 0}
	if bits&dropsBit != 0 {
		missed.drops = since
	}
	if bits&onlyDropsBit != 0 {
		missed.since = whole
	}
	missed.kept = missed.since == whole
	return missed
}

// rows returns those of the file.
func (m *missedWrites) rows() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	var rows [][]byte
	for _, owed := range []map[missedBy]missedWrite{m.untold, m.telling} {
		for to, w := range owed {
			rows = append(rows, w.appendNudge([]byte{byte(to.site)}))
		}
	}
	slices.SortFunc(rows, bytes.Compare)
	return slices.Concat(slices.CompactFunc(rows, bytes.Equal)...)
}

// saveUntold brings the file up to date.
func (s *Service) saveUntold() {
	m := &s.missed
	m.saving.Lock()
	defer m.saving.Unlock()
	var err error
	rows := m.rows()
	switch {
	case bytes.Equal(rows, m.saved):
	case len(rows) > 0:
		err = summed.Write(s.disk, s.dir, untoldFile, append([]byte{untoldVersion}, rows...))
	default:
		err = s.disk.Remove(s.disk.PathJoin(s.dir, untoldFile))
	}
	if err == nil || len(rows) == 0 && errors.Is(err, fs.ErrNotExist) {
		m.saved, m.failing = rows, false
	} else if !m.failing {
		m.failing = true
		s.logger.Warn("cannot note which nodes have missed entries of the index", "error", err)
	}
}

func (s *Service) loadUntold() error {
	body, err := summed.Read(s.disk, s.dir, untoldFile, untoldLimit)
	if err != nil || len(body) == 0 {
		return err
	}
	size := 1 + opNudge.rowBytes()
	if body[0] != untoldVersion || (len(body)-1)%size != 0 {
		return errNewerFormat
	}
	for row := range slices.Chunk(body[1:], size) {
		s.noteMissed(vault.Site(row[0]%vault.Sites), row[1:], gapIn(row[1:]))
	}
	s.missed.saved = body[1:]
	return nil
}
