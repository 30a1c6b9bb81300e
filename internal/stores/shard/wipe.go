package shard

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

// Wiping overwrites a segment's dead bytes with zeros. It frees no space, and changes only what is dead.
// Tables change too, and a power cut may tear those, so every write is first made durable in a journal.

const (
	journalName    = "wipes"
	journalVersion = 1
	// segmentsPerJournal bounds the journal, and how long a wipe goes on without giving way.
	segmentsPerJournal = 16
)

// wipe is what wiping one segment takes.
type wipe struct {
	*plan
	writes []*Overwrite
	live   []uint16 // of each of the plan's shards, afterwards
	// garbage is how much of the segment's count the writes cover.
	garbage uint32
}

// prepareWipes returns the wipes of some plans, and the plans whose segments must be rewritten instead.
func (s *Store) prepareWipes(plans []*plan, keep Cuts) (wipes []wipe, rest []*plan) {
	prepared, failures := make([]wipe, len(plans)), make([]error, len(plans))
	var all errgroup.Group
	all.SetLimit(rewriters)
	for i, p := range plans {
		all.Go(func() error {
			prepared[i], failures[i] = s.prepareWipe(p, keep)
			return nil
		})
	}
	_ = all.Wait() // each has its own failure
	for i, p := range plans {
		if failures[i] != nil {
			rest = append(rest, p)
		} else {
			wipes = append(wipes, prepared[i])
		}
	}
	return wipes, rest
}

// wipeSegments returns the plans that it could not carry out, whose segments must be rewritten instead.
func (s *Store) wipeSegments(wipes []wipe) (rest []*plan) {
	journal := &Wipes{}
	for _, w := range wipes {
		if len(w.writes) > 0 {
			journal.Segments = append(journal.Segments, &SegmentWipe{Number: w.segment.number, Writes: w.writes})
		}
	}
	defer s.announce(wipes)()
	err := s.overwrite(journal)
	_ = s.update(func(t *txn) { // it has told Stop, and the compaction's next step fails too
		for _, w := range wipes {
			if err != nil {
				t.edit(w.segment.number, (*segment).tear)
				continue
			}
			t.edit(w.segment.number, func(seg *segment) { seg.wiped, seg.garbage = true, seg.garbage-w.garbage })
			for i, one := range w.shards {
				if w.live[i] == one.from.live {
					continue
				}
				if p, ok := t.shard(one.key); ok && p.is(*one.from) {
					p.live = w.live[i]
					t.setShard(one.key, p)
				}
			}
		}
	})
	if err != nil {
		s.Logger.Warn("wiping dead bytes failed, so their files are rewritten", "error", err)
		for _, w := range wipes {
			rest = append(rest, w.plan)
		}
	}
	return rest
}

// announce has readers that meet damage in the segments wait until over is called.
func (s *Store) announce(wipes []wipe) (over func()) {
	done := make(chan struct{})
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range wipes {
		s.wiping[w.segment.number] = done
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		clear(s.wiping)
		close(done)
	}
}

func (s *Store) prepareWipe(p *plan, keep Cuts) (w wipe, err error) {
	if p.segment.torn || p.unread {
		return w, errors.New("only a rewrite finds all of its dead bytes")
	}
	file, err := s.FS.Open(s.path(p.segment.number))
	if err != nil {
		return w, err
	}
	defer closeQuietly(file)
	w = wipe{plan: p, live: make([]uint16, len(p.shards))}
	for _, one := range p.shards {
		if want, cut := keep.at(one.key, *one.from); cut && want.Due {
			_ = file.Prefetch(int64(one.from.offset), one.from.tableBytes()) // the read reports any failure
		}
	}
	for i, one := range p.shards {
		want, cut := keep.at(one.key, *one.from)
		if w.live[i] = one.from.live; !cut || !want.Due {
			continue
		}
		start := int64(one.from.offset)
		wiping, err := pack.Wipe(io.NewSectionReader(file, start, int64(one.from.length)), want.Slots)
		if err != nil {
			return w, err
		}
		w.live[i] = uint16(wiping.Left)
		for _, r := range wiping.Changed {
			w.writes = append(w.writes, &Overwrite{Offset: start + int64(r.At), Data: wiping.Table[r.At:][:r.Length]})
		}
		for _, r := range wiping.Zeros {
			w.writes = append(w.writes, &Overwrite{Offset: start + int64(r.At), Zeros: uint32(r.Length)})
		}
	}
	return w, s.addUnowned(&w, file)
}

// addUnowned adds the records that no shard owns any more. Each keeps its line in the footer, with no slots.
func (s *Store) addUnowned(w *wipe, file io.ReaderAt) error {
	var seg segment
	owned := map[uint32]bool{}
	if err := s.view(func(t *txn) {
		seg, _ = t.segment(w.segment.number)
		for _, p := range t.shardsIn(seg.number, seg.number+1) {
			owned[p.offset] = true
		}
	}); err != nil || seg.garbage == 0 {
		return err
	}
	records := readFooter(file, seg.size)
	if records == nil {
		return errors.New("it has no footer")
	}
	w.garbage = seg.garbage
	for i, r := range records {
		if r.slots > 0 && !owned[r.offset] {
			line := records[len(records)-1].end() + int64(i)*headerBytes
			w.writes = append(w.writes,
				&Overwrite{Offset: int64(r.offset) - headerBytes, Zeros: headerBytes + r.length},
				&Overwrite{Offset: line, Data: record{offset: r.offset, length: r.length}.append(nil)})
		}
	}
	return nil
}

func (s *Store) journalPath() string { return s.FS.PathJoin(s.Dir, journalName) }

// overwrite makes the writes so that a power cut leaves none of them, or a journal of all.
func (s *Store) overwrite(journal *Wipes) error {
	if len(journal.Segments) == 0 {
		return nil
	}
	s.writing.RLock()
	defer s.writing.RUnlock()
	if s.life.Err() != nil {
		return errStopping
	}
	if err := s.finishWipes(); err != nil { // those that failed
		return err
	}
	// A wipe leaves a file's size as it was, so a start would trust a saved table that still lists the shards.
	if err := s.saveOrDisown(); err != nil {
		return err
	}
	raw, err := journal.MarshalVT()
	if err != nil {
		return err
	}
	raw = append([]byte{journalVersion}, raw...)
	file, err := s.FS.Create(s.journalPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer closeQuietly(file)
	if _, err := file.Write(binary.BigEndian.AppendUint32(raw, pack.Checksum(raw))); err != nil {
		return err
	}
	if err := errors.Join(file.SyncData(), folder.Sync(s.FS, s.Dir)); err != nil {
		return errors.Join(err, s.FS.Remove(s.journalPath()))
	}
	return s.replay(journal)
}

// finishWipes carries out the journal, if there is one. If it is torn, none of its writes was begun.
func (s *Store) finishWipes() error {
	file, err := s.FS.Open(s.journalPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	raw, err := io.ReadAll(file)
	if closeQuietly(file); err != nil {
		return err
	}
	journal := &Wipes{}
	if end := len(raw) - 4; end > 0 && binary.BigEndian.Uint32(raw[end:]) == pack.Checksum(raw[:end]) {
		if raw[0] != journalVersion || journal.UnmarshalVT(raw[1:end]) != nil {
			return vault.Errorf(vault.Invalid, "the format of %s is not known to this release", s.journalPath())
		}
	}
	return s.replay(journal)
}

// replay may be repeated. The journal's removal is durable before a segment's number can be used again, at a start.
func (s *Store) replay(journal *Wipes) error {
	var all errgroup.Group
	all.SetLimit(rewriters)
	for _, segment := range journal.Segments {
		all.Go(func() error { return s.writeOver(segment) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	return s.FS.Remove(s.journalPath())
}

func (s *Store) writeOver(segment *SegmentWipe) error {
	if _, err := s.FS.Stat(s.path(segment.Number)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, err := s.FS.OpenReadWrite(s.path(segment.Number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer closeQuietly(file)
	if err := s.writeRuns(file, segment.Writes); err != nil {
		return err
	}
	return file.SyncData()
}
