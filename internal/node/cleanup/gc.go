package cleanup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// CyclesToReclaim is one cycle to condemn a slot and one to reclaim it.
	CyclesToReclaim = 2
	// electionPatience is how long a GC call goes on after a cell first fails to answer.
	electionPatience = 4 * time.Second
	// While clients are busy, the cells begin to compact over one usual wait for each cellsPerWait of them.
	cellsPerWait = 8
)

func (s *Service) gc(ctx context.Context, _ *vault.Identity, request *api.GCRequest) (*api.GCReply, error) {
	if !request.Wait {
		s.gcWanted.Ring()
		return &api.GCReply{}, nil
	}
	reply, err := s.collect(ctx)
	if vault.Transient(err) {
		// However far it got, no backup is affected.
		return nil, vault.Errorf(vault.Unavailable, "cleanup cannot finish: %v", err)
	}
	if err != nil {
		return nil, fmt.Errorf("cleanup cannot finish: %w", err)
	}
	return reply, nil
}

// collect expires what is due and then frees all that is unreachable. It returns
// how many chunks each site reclaimed meanwhile, and which expiries were put off.
func (s *Service) collect(ctx context.Context) (*api.GCReply, error) {
	var before [vault.Sites]*Survey
	// Each backup expires from its home, so neither site may mark until both are done.
	err := eachSite(ctx, func(ctx context.Context, at vault.Site) (err error) {
		before[at], err = s.surveySite(ctx, at, expireMethod, patiently)
		return err
	})
	if err != nil {
		return nil, err
	}
	reply := &api.GCReply{
		ReclaimedChunks: make([]uint64, vault.Sites),
		PutOff:          before[0].PutOff + before[1].PutOff, PutOffFor: max(before[0].PutOffFor, before[1].PutOffFor),
	}
	var leftOut [vault.Sites][]uint32
	err = eachSite(ctx, func(ctx context.Context, at vault.Site) error {
		if err := s.Cycles(ctx, at, CyclesToReclaim); err != nil {
			return err
		}
		after, err := s.compactSite(ctx, at, before[at].SpaceIsLow)
		if err == nil {
			reply.ReclaimedChunks[at] = after.ReclaimedChunks - before[at].ReclaimedChunks
			leftOut[at] = after.LeftOut
		}
		return err
	})
	reply.NodesLeftOut = s.Peers.Map().NamesOf(slices.Concat(leftOut[:]...))
	return reply, err
}

// compactSite has every cell take its dead bytes off its disks. Their nodes may share hosts with those that clients
// wait for, and only a catalog cell knows of every rush. So it is this node that waits, for each cell by itself.
func (s *Service) compactSite(ctx context.Context, at vault.Site, spaceIsLow bool) (*Survey, error) {
	weight := float64(len(s.Peers.Map().Cells)-1) / cellsPerWait
	return s.surveySite(ctx, at, compactMethod, func(ctx context.Context, try func() error) error {
		s.Clients.AwaitIdle(ctx, weight, func() bool { return !spaceIsLow })
		return patiently(ctx, try)
	})
}

// Cycles returns once a site has finished that many cycles which began after the call.
func (s *Service) Cycles(ctx context.Context, at vault.Site, count uint32) error {
	return s.request(ctx, at, &RunRequest{Cycles: count})
}

// Enlist returns once both sites have finished a cycle that lists the cell. Only
// then may the cell stop joining, and take uploads and packs (R9).
func (s *Service) Enlist(ctx context.Context, cell vault.CellID) error {
	return eachSite(ctx, func(ctx context.Context, at vault.Site) error {
		return s.request(ctx, at, &RunRequest{Cycles: 1, Cells: uint32(cell) + 1})
	})
}

func (s *Service) request(ctx context.Context, at vault.Site, request *RunRequest) error {
	err := patiently(ctx, func() error {
		_, err := runMethod.Call(ctx, s.Peers.Cell(at, coordinatingCell), request)
		return err
	})
	if err != nil {
		return fmt.Errorf("run a cycle at %s: %w", s.Peers.Map().Sites[at].Name, err)
	}
	return nil
}

// surveySite calls a method on every cell of a site, and sums up their answers.
func (s *Service) surveySite(
	ctx context.Context, at vault.Site, method wire.Method[Empty, Survey], attempts func(context.Context, func() error) error,
) (*Survey, error) {
	var mu sync.Mutex
	sum := &Survey{}
	return sum, s.eachCell(ctx, at, len(s.Peers.Map().Cells), func(ctx context.Context, id vault.CellID) error {
		return attempts(ctx, func() error {
			survey, err := method.Call(ctx, s.Peers.Cell(at, id), &Empty{})
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			sum.Changes += survey.Changes
			sum.Unsettled = sum.Unsettled || survey.Unsettled
			sum.Leftovers, sum.ReleasedLeftovers = sum.Leftovers+survey.Leftovers, sum.ReleasedLeftovers+survey.ReleasedLeftovers
			sum.SpaceIsLow = sum.SpaceIsLow || survey.SpaceIsLow
			sum.ReclaimedChunks += survey.ReclaimedChunks
			sum.LeftOut = append(sum.LeftOut, survey.LeftOut...)
			sum.PutOff, sum.PutOffFor = sum.PutOff+survey.PutOff, max(sum.PutOffFor, survey.PutOffFor)
			return nil
		})
	})
}

// serveExpire expires what is due in this cell, and gives up what interrupted uploads wrote.
func (s *Service) serveExpire(ctx context.Context, _ *vault.Identity, _ *Empty) (*Survey, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if s.neverHadBackups() {
		return s.survey(), nil
	}
	putOff, err := s.Retention.ExpireDue(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.release(ctx, allSources); err != nil {
		return nil, err
	}
	survey := s.survey()
	survey.PutOff, survey.PutOffFor = putOff.Backups, int64(putOff.For)
	return survey, nil
}

func (s *Service) serveCompact(ctx context.Context, _ *vault.Identity, _ *Empty) (*Survey, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	leftOut, err := s.Packs.CompactNodes(ctx)
	if err != nil {
		return nil, err
	}
	survey := s.survey()
	survey.LeftOut = leftOut
	return survey, nil
}

// neverHadBackups is true of a cell that only stores packs.
func (s *Service) neverHadBackups() bool {
	var backups, removed uint64
	s.Log.View(func(r rsm.Reader) { backups, removed = catalog.Totals(r) })
	return s.Peers.Map().Cells[s.Peers.Self().Cell].Joining && backups+removed == 0 && s.countLeftovers().Uploads == 0
}

func (s *Service) serveSurvey(ctx context.Context, _ *vault.Identity, _ *Empty) (*Survey, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	return s.survey(), nil
}

func eachSite(ctx context.Context, call func(context.Context, vault.Site) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for at := range vault.Site(vault.Sites) {
		group.Go(func() error { return call(ctx, at) })
	}
	return group.Wait()
}

func once(_ context.Context, try func() error) error { return try() }

// patiently counts its patience from the first failure, since one try may rightly take hours.
func patiently(ctx context.Context, try func() error) error {
	if err := try(); !vault.Transient(err) {
		return err
	}
	return pace.Retry(ctx, electionPatience, try)
}
