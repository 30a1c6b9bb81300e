package cleanup

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A leader saves a generation's union as files, and logs a record of them: their checksums, the last index that they cover,
// and the generation's last loss. The cell's other voters copy the files, and the next leader starts from them.
//
// A saved union is only a cache (R9). Files count only if a record in the state that is being marked names their checksums.
// A node's commands never pass into a later life of its cell (R16), so that state follows from the one they were made of.
// And the record counts only while the generation has lost nothing since.

// savedPairs is how many (root, pack) pairs a union may have taken in since it was saved. A new leader reads those again.
const savedPairs = 1 << 20

func savedKey(generation uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{byte(rsm.Cleanup), 'u'}, generation)
}

// applySaved keeps a late command from replacing a record that is worth more.
func applySaved(store rsm.Writer, next *SavedUnion, command []byte) {
	now := storedUnion(store, next.Generation)
	if next.LastLoss > now.GetLastLoss() || next.LastLoss == now.GetLastLoss() && next.Through >= now.GetThrough() {
		store.Set(savedKey(next.Generation), command)
	}
}

func storedUnion(r rsm.Reader, generation uint32) *SavedUnion {
	raw := r.Get(savedKey(generation))
	if raw == nil {
		return nil
	}
	record, err := decodeRecord(raw)
	if err != nil {
		panic(fmt.Sprintf("read the record of a saved union: %v", err))
	}
	return record.Saved
}

// savedUnion returns the generation's record if that still counts, or nil.
func savedUnion(r rsm.Reader, g catalog.Generation) *SavedUnion {
	saved := storedUnion(r, g.ID)
	if saved == nil || saved.LastLoss != g.LastLoss || saved.Through == 0 {
		return nil
	}
	for index := range catalog.Roots(r, g.ID, saved.Through-1) {
		if index == saved.Through {
			return saved
		}
		break
	}
	return nil
}

// SavedRuns returns the files of the saved unions that still count.
func SavedRuns(r rsm.Reader) (runs []*SavedRun) {
	for _, g := range catalog.Generations(r) {
		runs = append(runs, savedUnion(r, g).GetRuns()...)
	}
	return runs
}

// begin returns the generation's saved union if all its files are sound, and otherwise an empty one.
func (kept *Unions) begin(state rsm.Reader, g catalog.Generation) *union {
	u := &union{spool: &kept.Spool, lastLoss: g.LastLoss}
	saved := savedUnion(state, g)
	if saved == nil || kept.shelf == nil {
		return u
	}
	for _, file := range saved.Runs {
		r, err := kept.shelf.open(file)
		if err != nil {
			return &union{spool: u.spool, lastLoss: u.lastLoss} // Mark drops the runs that were opened
		}
		u.runs = append(u.runs, kept.adopt(r))
	}
	u.through = saved.Through
	return u
}

// save writes a union's new runs, and reads them from those files from then on.
func (kept *Unions) save(u *union, generation uint32) (*SavedUnion, error) {
	saved := &SavedUnion{Generation: generation, LastLoss: u.lastLoss, Through: u.through}
	for i, old := range u.runs {
		if old.saved == nil || !kept.shelf.has(old.saved) {
			r, err := kept.shelf.write(old)
			if err != nil {
				return nil, err
			}
			u.runs[i] = kept.adopt(r)
			kept.drop(func(r *run) bool { return r == old })
		}
		saved.Runs = append(saved.Runs, u.runs[i].saved)
	}
	u.unsaved = 0
	return saved, nil
}

// saveFrom returns how many pairs make a union worth saving now, or 0 if none is to be.
func (s *Service) saveFrom() uint64 {
	switch cluster := s.Peers.Map(); {
	case s.shelf == nil || cluster.Level() < vault.LineLevel || s.spaceIsLow():
		return 0
	case cluster.Settings.GetEagerUpkeep():
		return 1
	}
	return savedPairs
}

// logSaved may fail: the files are then removed, and the union is saved again once it has grown as much.
func (s *Service) logSaved(ctx context.Context, marks *Marks) {
	err := marks.unsaved
	for _, saved := range marks.saved {
		if err == nil {
			err = (&Record{Saved: saved}).propose(ctx, s.Log)
		}
	}
	if err != nil && ctx.Err() == nil {
		s.Logger.Warn("cleanup's marks were not saved, so a new leader may have to take them again", "error", err)
	}
}

// stockShelf gives a voter the files that count, as far as other voters have them, and removes all others.
// The caller holds the shelf's turn.
func (s *Service) stockShelf(ctx context.Context) {
	var wanted []*SavedRun
	self, voters := s.Peers.Self().NodeID(), s.Log.Voters()
	if leader, _ := s.Log.Leader(); leader == self || slices.Contains(voters, self) {
		state, release := s.Log.Snapshot()
		wanted = SavedRuns(state)
		release()
	}
	s.shelf.keepOnly(wanted)
	for _, file := range wanted {
		for _, node := range voters {
			if s.shelf.has(file) || s.spaceIsLow() || ctx.Err() != nil {
				break
			}
			if node == self || !s.Peers.Alive(node) {
				continue
			}
			if err := s.shelf.fetch(ctx, s.Peers.Node(node), file); err != nil {
				s.Logger.Debug("a file of cleanup's marks was not copied", "from", node, "error", err)
			}
		}
	}
}

// keepStocked runs stockShelf after each cycle. A leader does so itself, before it marks.
func (s *Service) keepStocked(ctx context.Context) {
	for s.shelf != nil {
		select {
		case <-ctx.Done():
			return
		case <-s.cycleEnded:
		}
		if s.tenure.Load() == nil {
			s.shelf.turn.Lock()
			s.stockShelf(ctx)
			s.shelf.turn.Unlock()
		}
	}
}
