package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/stores/summed"
)

// An owner acknowledges drops, and word of drops that it has missed, before its disk has them. If it then crashed, nobody would
// know, and an erased chunk's name could wait a month for the patrol. So a file says that there are some, until a flush
// has covered them all. docs/formats/index.md describes it.
const (
	droppingFile    = "dropping"
	droppingVersion = 1
	droppingBytes   = 10
	droppingLimit   = 1 << 10
)

// dropping is that file.
type dropping struct {
	lock   pace.Lock
	exists bool
	missed gap // what it says of missed drops
	// These count the requests that have made sure of the file, and those of them that have yet to be taken in.
	requests, underWay int
}

// noteDropping comes before drops or a nudge are taken in, and done after.
// A disk that is full must still drop, so a failure only leaves the rest to the daily comparison.
func (s *Service) noteDropping(missed gap) (done func()) {
	d := &s.dropping
	d.lock.Lock()
	defer d.lock.Unlock()
	missed = gap{drops: d.missed.join(missed).drops, both: d.missed.both || missed.both}
	if s.followLevel(); s.store.keeps() && (!d.exists || missed != d.missed) {
		body := append(binary.BigEndian.AppendUint64([]byte{droppingVersion}, uint64(missed.drops)), 0)
		if missed.both {
			body[droppingBytes-1] = 1
		}
		if err := summed.Write(s.disk, s.dir, droppingFile, body); err != nil {
			s.logger.Debug("cannot note that the index is dropping entries", "error", err)
		} else {
			d.exists, d.missed = true, missed
		}
	}
	d.requests, d.underWay = d.requests+1, d.underWay+1
	return func() {
		d.lock.Lock()
		defer d.lock.Unlock()
		d.underWay--
		s.store.dirty.Ring()
	}
}

// endDropping removes the file if flush covers all that it stands for.
func (s *Service) endDropping(flush func() error) error {
	d := &s.dropping
	d.lock.Lock()
	requests, covered := d.requests, d.exists && d.underWay == 0 && s.drops.count() == 0 && s.gaps.all().drops == 0
	d.lock.Unlock()
	if err := flush(); err != nil || !covered {
		return err
	}
	d.lock.Lock()
	defer d.lock.Unlock()
	if d.requests != requests {
		return nil
	}
	// The folder is not synced: a file that comes back costs only a look at the journals.
	if err := s.disk.Remove(s.disk.PathJoin(s.dir, droppingFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.exists, d.missed = false, gap{}
	return nil
}

// loadDropping takes up what the last run left undone. It has flushed all that it had applied until a time.
func (s *Service) loadDropping(flushed int64) {
	if _, err := s.disk.Stat(s.disk.PathJoin(s.dir, droppingFile)); errors.Is(err, fs.ErrNotExist) {
		return
	}
	lost := gap{since: whole, kept: true, drops: max(flushed, 1), both: true}
	if body, _ := summed.Read(s.disk, s.dir, droppingFile, droppingLimit); len(body) == droppingBytes && body[0] == droppingVersion {
		lost.drops = min(lost.drops, cmp.Or(int64(binary.BigEndian.Uint64(body[1:])), whole))
		lost.both = body[droppingBytes-1] != 0
	}
	s.dropping.exists, s.dropping.missed = true, gap{drops: lost.drops, both: lost.both}
	s.loseDrops(lost)
}

// loseDrops opens the gap of drops that this node has acknowledged, so that the other copy at this site does not rely on it for them.
func (s *Service) loseDrops(lost gap) {
	s.distrustJournal()
	s.gaps.open(lost)
}

func (s *Service) distrustJournal() {
	now := s.clock.Now().UnixMilli()
	s.store.mark(func(m *marks) { m.lostUntil = now })
}
