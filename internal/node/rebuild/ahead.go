package rebuild

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Only a cell that starts compares itself, but its twin can get ahead of it later: newer disks may be put back there,
// or another life of this cell may go on out of reach. A cell that finds so ends its life, and the next one catches up (R16).

const (
	// watchGap is how often a leader asks how far the twin is.
	watchGap = time.Second
	// searchEvery is how often it reads the twin's summaries with no sign of a difference. No count shows a lock or a hold.
	searchEvery = 2 * time.Minute
	// searchRest keeps those readings to a small share of the time.
	searchRest = 100
)

var progressCall = wire.NewMethod[Nothing, Progress]("rebuild.progress", vault.RoleNode, wire.Ordinary)

func (s *Service) serveProgress(ctx context.Context, state rsm.Reader, _ *Nothing) (*Progress, error) {
	own, err := s.serveHearsay(ctx, state, new(api.BackupIDs))
	return &Progress{Fence: catalog.Fence(state), Decided: own.GetDecided()}, err
}

// signs are what makes a leader search at once, when they change. A fence moves in each comparison, by either cell.
type signs struct{ fence, surplus uint64 }

// watchTwin runs on the leader of a cell that has compared itself.
func (s *Service) watchTwin(ctx context.Context, _ uint64) {
	var searched signs
	var due time.Time
	for pace.Sleep(ctx, watchGap) {
		now, err := s.readSigns(ctx)
		if err != nil || now == searched && time.Now().Before(due) {
			continue
		}
		began := time.Now()
		id, found, err := s.findLack(ctx)
		if found {
			s.Logger.Warn("the twin has a record that this cell lacks, so it starts again", "backup", id.String())
			s.Log.EndLife()
			return
		}
		if err == nil {
			searched, due = now, time.Now().Add(max(searchEvery, searchRest*time.Since(began)))
		}
	}
}

func (s *Service) readSigns(ctx context.Context) (signs, error) {
	theirs, err := call(ctx, progressCall, s.twin(), &Nothing{})
	if err == nil {
		err = s.Log.Barrier(ctx)
	}
	if err != nil {
		return signs{}, err
	}
	own, err := fromSnapshot(s, s.serveHearsay)(ctx, nil, new(api.BackupIDs))
	return signs{theirs.Fence, theirs.Decided - min(theirs.Decided, own.GetDecided()+own.GetUndecided())}, err
}

// findLack looks for a record in which the twin is ahead, though no change to it is under way.
func (s *Service) findLack(ctx context.Context) (id vault.BackupID, found bool, err error) {
	for page, err := range summaryPages(ctx, summariesCall, s.twin()) {
		if err == nil {
			err = s.Log.Barrier(ctx) // so that this state is the later
		}
		if err != nil {
			return id, false, err
		}
		state, release := s.Log.Snapshot()
		for summary := range slices.Chunk(page, catalog.SummarySize) {
			if id, found = vault.BackupID(summary), catalog.Missed(state, s.Peers.Self().SiteID(), summary); found {
				break
			}
		}
		if release(); found {
			break
		}
	}
	return id, found, nil
}
