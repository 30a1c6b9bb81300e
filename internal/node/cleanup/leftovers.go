package cleanup

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const allSources = "*"

var releaseMethod = wire.NewMethod[ReleaseRequest, Empty]("cleanup.release", vault.RoleNode, wire.NeedsLeader)

func (s *Service) countLeftovers() (counts catalog.LeftoverCounts) {
	s.Log.View(func(r rsm.Reader) { counts = catalog.CountLeftovers(r, s.Clock.Now().UnixMilli()) })
	return counts
}

func (s *Service) spaceIsLow() bool { return s.SpaceIsLow != nil && s.SpaceIsLow() }

// release gives up this cell's leftovers of some sources, and those that are due.
func (s *Service) release(ctx context.Context, sources ...string) error {
	if s.countLeftovers().Uploads == 0 {
		return nil
	}
	if s.spaceIsLow() {
		sources = []string{allSources}
	}
	_, err := s.Log.Propose(ctx, rsm.Catalog, catalog.ToRelease(s.Clock.Now().UnixMilli(), sources...).Encode())
	return err
}

func (s *Service) serveRelease(ctx context.Context, _ *vault.Identity, request *ReleaseRequest) (*Empty, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	return &Empty{}, s.release(ctx, request.Sources...)
}

// ReleaseLeftovers makes both sites stop sparing what interrupted backups of the matching sources wrote.
func (s *Service) ReleaseLeftovers(ctx context.Context, sources []string) error {
	return eachSite(ctx, func(ctx context.Context, at vault.Site) error { return s.releaseAt(ctx, at, sources...) })
}

func (s *Service) releaseAt(ctx context.Context, at vault.Site, sources ...string) error {
	cells := s.Peers.Map().Cells
	return s.eachCell(ctx, at, len(cells), func(ctx context.Context, id vault.CellID) error {
		if !cells[id].TakesPacks() { // it has never had an upload
			return nil
		}
		return patiently(ctx, func() error {
			_, err := releaseMethod.Call(ctx, s.Peers.Cell(at, id), &ReleaseRequest{Sources: sources})
			return err
		})
	})
}

// Reclaim returns once this site has reclaimed all that no backup or open upload reaches.
func (s *Service) Reclaim(ctx context.Context) error {
	here := s.Peers.Self().SiteID()
	if err := s.releaseAt(ctx, here, allSources); err != nil {
		return err
	}
	return s.Cycles(ctx, here, CyclesToReclaim)
}

// relief is this node's last attempt to make room.
type relief struct {
	mu      sync.Mutex
	running bool
	ended   time.Time
	waiting map[vault.BackupID]time.Time // when each upload last found no room
}

// reliefRetry is how often a waiting upload tries the disks again: room may come in other ways, and cleanup may be held up.
const reliefRetry = 15 * time.Second

// MakeRoom is for a write that found no space. It reports whether leftovers are
// being taken off the disks, so that the write should wait instead of being refused.
func (s *Service) MakeRoom(ctx context.Context, upload vault.BackupID) bool {
	var found [vault.Sites]*Survey
	err := eachSite(ctx, func(ctx context.Context, at vault.Site) (err error) {
		found[at], err = s.surveySite(ctx, at, surveyMethod, once)
		return err
	})
	s.relief.mu.Lock()
	defer s.relief.mu.Unlock()
	// Whoever released some may not have finished with them, and only a cleanup of its own tells this node.
	released := found[0].ReleasedLeftovers+found[1].ReleasedLeftovers > 0 && time.Since(s.relief.ended) > catalog.ReleaseMemory
	low := found[0].SpaceIsLow || found[1].SpaceIsLow
	if err == nil && low && !s.relief.running && (released || found[0].Leftovers+found[1].Leftovers > 0) {
		s.relief.running, s.relief.waiting = true, map[vault.BackupID]time.Time{}
		s.gcWanted.Ring()
	}
	if s.relief.running {
		maps.DeleteFunc(s.relief.waiting, func(_ vault.BackupID, at time.Time) bool { return time.Since(at) > reliefRetry })
		s.relief.waiting[upload] = time.Now()
	}
	return s.relief.running
}

// MakingRoom reports whether what MakeRoom began still runs, and the upload has lately found no room. Another write of its would only leave more garbage.
func (s *Service) MakingRoom(upload vault.BackupID) bool {
	s.relief.mu.Lock()
	defer s.relief.mu.Unlock()
	return s.relief.running && time.Since(s.relief.waiting[upload]) < reliefRetry
}

// collectUnasked is a cleanup that nobody waits for.
func (s *Service) collectUnasked(ctx context.Context) error {
	s.relief.mu.Lock()
	relieves := s.relief.running
	s.relief.mu.Unlock()
	_, err := s.collect(ctx)
	if relieves {
		if err == nil { // an upload that had only just ended may have been a root of the first cycle
			_, err = s.collect(ctx)
		}
		s.relief.mu.Lock()
		defer s.relief.mu.Unlock()
		s.relief.running, s.relief.ended = false, time.Now()
	}
	return err
}
