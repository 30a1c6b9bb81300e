package cleanup

import (
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// take returns this cell's marks for a cycle that has begun, which means that
// every cell has applied the one before.
func (m *marker) take(ctx context.Context, cycle vault.Cycle) (*Marks, error) {
	epoch := cycle - 1
	// Logged even if it is not new, so that the snapshot is later than the cycle's start.
	if _, err := m.Log.Propose(ctx, rsm.Catalog, catalog.EpochCommandAt(epoch, m.Peers.Map().Level())); err != nil {
		return nil, fmt.Errorf("log epoch %d: %w", epoch, err)
	}
	if err := m.drain(ctx, epoch); err != nil {
		return nil, err
	}
	if err := m.release(ctx); err != nil {
		return nil, fmt.Errorf("release leftovers: %w", err)
	}
	m.tracing.Lock()
	defer m.tracing.Unlock()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if m.traced = nil; m.shelf != nil {
		m.shelf.turn.Lock()
		defer m.shelf.turn.Unlock()
		m.stockShelf(ctx)
	}
	m.unions.saveFrom = m.saveFrom()
	state, release := m.Log.Snapshot()
	defer release()
	began, before := time.Now(), m.marked.Load()
	marks, err := m.unions.Mark(ctx, state, &m.marked)
	if err == nil {
		m.traced = marks
		m.logSaved(ctx, marks)
		m.Logger.Info("marked for cleanup", "cycle", cycle, "took", time.Since(began), "pairs", m.marked.Load()-before)
	}
	return marks, err
}

// drain waits until no open upload holds an epoch before this one, which has been
// logged, so that no more can come. Such an upload may rely on slots that no root reaches.
func (m *marker) drain(ctx context.Context, epoch vault.Cycle) error {
	state, release := m.Log.Snapshot()
	old := catalog.UploadsBefore(state, epoch)
	release()
	defer m.awaited.Store(nil)
	for began := time.Now(); len(old) > 0; {
		changed := m.catalogChanged.Next()
		var u *catalog.Upload
		m.Log.View(func(r rsm.Reader) { u = catalog.GetUpload(r, old[0]) })
		if u == nil || vault.Cycle(u.Epoch) >= epoch {
			old = old[1:]
			continue
		}
		m.awaited.Store(&awaited{u.ID(), u.Source, began})
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// awaited is an upload whose checkpoint a marking waits for.
type awaited struct {
	upload vault.BackupID
	source string
	since  time.Time
}

// warning names the upload that has held the marking up for longer than one that is silent could, or is empty.
func (m *marker) warning() string {
	a := m.awaited.Load()
	if a == nil || a.source == "" || time.Since(a.since) < 2*time.Duration(m.Peers.Map().Settings.UploadTimeout) {
		return ""
	}
	return fmt.Sprintf("Cleanup has waited %s for upload %s, of source %q, so erased bytes stay on disk.", time.Since(a.since).Round(time.Second), a.upload, a.source)
}

// Marked returns how many (backup, pack) pairs this node has read while marking.
func (s *Service) Marked() uint64 { return s.marked.Load() }

func (s *Service) survey() *Survey {
	survey := new(Survey)
	s.Log.View(func(r rsm.Reader) {
		totals := packdir.Sum(r)
		backups, removed := catalog.Totals(r)
		committed := backups + removed
		survey.Changes = committed + catalog.Released(r) + totals.RegisteredPacks + totals.RescuedChunks
		survey.Unsettled = totals.CondemnedChunks > 0
		survey.ReclaimedChunks = totals.ReclaimedChunks
		for range catalog.Uploads(r) {
			survey.Unsettled = true
			break
		}
	})
	left := s.countLeftovers()
	survey.Leftovers, survey.ReleasedLeftovers, survey.SpaceIsLow = left.Spared+left.Due, left.Released, s.spaceIsLow()
	survey.Unsettled = survey.Unsettled || left.Due > 0 || left.Spared > 0 && survey.SpaceIsLow || s.oldestOwed() != 0
	return survey
}
