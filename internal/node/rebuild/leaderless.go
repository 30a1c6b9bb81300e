package rebuild

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// A twin that has no leader cannot say what is current. But all that any of its nodes has applied
// was committed, and an ID only moves forward. So a cell that must serve alone first adopts that.

const (
	// leaderlessPatience is how long a node that answers pings is given to say how far it is.
	leaderlessPatience = 10 * time.Second
	// leaderlessTries keeps one faulty node of the twin from closing this site for good.
	leaderlessTries = 3
)

var (
	appliedCall     = wire.NewMethod[Nothing, Standing]("leaderless.applied", vault.RoleNode, wire.AnyStage)
	leaderlessCalls = calls{
		outline:   wire.NewMethod[Nothing, Outline]("leaderless.outline", vault.RoleNode, wire.AnyStage),
		trail:     wire.NewMethod[TrailRequest, CopyReply]("leaderless.trail", vault.RoleNode, wire.AnyStage),
		summaries: wire.NewMethod[Page, Page]("leaderless.summaries", vault.RoleNode, wire.AnyStage),
		copies:    wire.NewMethod[CopyRequest, CopyReply]("leaderless.copy", vault.RoleNode, wire.AnyStage),
		registry:  wire.NewMethod[RegistryRequest, RegistryReply]("leaderless.registry", vault.RoleNode, wire.AnyStage),
	}
)

func (s *Service) registerLeaderless() {
	run := rand.Uint64()
	appliedCall.Handle(s.Server, func(context.Context, *vault.Identity, *Nothing) (*Standing, error) {
		applied := s.Log.Applied() // before the counts, which then cover it
		state, release := s.Log.Snapshot()
		defer release()
		return &Standing{Applied: applied, Counts: countsOf(state)}, nil
	})
	api.AskNode.Handle(s.Server, fromSnapshot(s, s.serveHearsay))
	api.AskIssued.Handle(s.Server, fromSnapshot(s, enrol.ListIssued))
	leaderlessCalls.outline.Handle(s.Server, fromSnapshot(s, func(_ context.Context, state rsm.Reader, _ *Nothing) (*Outline, error) {
		return outlineOf(state, run), nil
	}))
	leaderlessCalls.trail.Handle(s.Server, fromSnapshot(s, s.serveTrail))
	leaderlessCalls.summaries.Handle(s.Server, fromSnapshot(s, serveSummaries))
	leaderlessCalls.copies.Handle(s.Server, fromSnapshot(s, s.serveCopy))
	leaderlessCalls.registry.Handle(s.Server, fromSnapshot(s, serveRegistry))
}

// fromSnapshot answers from all that this node has applied.
func fromSnapshot[Request, Reply any](
	s *Service, serve func(context.Context, rsm.Reader, *Request) (*Reply, error),
) func(context.Context, *vault.Identity, *Request) (*Reply, error) {
	return func(ctx context.Context, _ *vault.Identity, request *Request) (*Reply, error) {
		state, release := s.Log.Snapshot()
		defer release()
		return serve(ctx, state, request)
	}
}

// readAlone serves reads, once the cell has all that the twin's nodes within reach have to tell, and all that its marks count.
func (st *starter) readAlone(ctx context.Context) error {
	if err := st.hearTwinsNodes(ctx); err != nil {
		return err
	}
	if err := st.logMapsHolds(ctx); err != nil {
		return err
	}
	if view(st.Service, awaitsCase) {
		if err := escrow.Finish(ctx, st.Log); err != nil {
			return err
		}
	}
	if err := st.checkMarks(ctx); err != nil || st.Stage() == Stage_READING {
		return err
	}
	if err := st.takeUpKept(ctx); err != nil {
		return err
	}
	if len(st.keyless()) > 0 {
		if err := st.noteIncomplete(ctx); err != nil {
			return err
		}
	}
	st.Logger.Warn("serving only reads, since the twin is out of reach")
	return st.enter(ctx, Stage_READING)
}

// hearTwinsNodes hears the one with the longest log, and any other that counts more: they may be on disks of different histories.
func (st *starter) hearTwinsNodes(ctx context.Context) error {
	states, heard := st.askTwinsNodes(ctx, st.known), st.heardUpTo.Load()
	for _, w := range states {
		if w.applied <= heard && !w.counts.exceed(st.heardCounts) {
			continue
		}
		st.setStage(Stage_CLOSED)
		switch err := st.hear(ctx, w.from); {
		case err == nil:
			heard, st.heardCounts = max(heard, w.applied), st.heardCounts.with(w.counts)
		case !st.givesUpOn(ctx, w.from):
			return err
		default:
			st.Logger.Warn("a node of the twin cannot tell all that it has", "twin", w.from, "error", err)
		}
	}
	for _, w := range states { // nor is one that was given up on asked again
		st.heardCounts = st.heardCounts.with(w.counts)
		st.heardUpTo.Store(max(st.heardUpTo.Load(), w.applied))
	}
	return nil
}

// counts are a log's commits, its removals, the lengths of its two trails, and how far each is backed.
type counts [2 + 2*vault.Sites]uint64

func countsOf(r rsm.Reader) []uint64 {
	level := levelOf(r)
	first, _ := catalog.TrailEnd(r, 0)
	second, _ := catalog.TrailEnd(r, 1)
	return []uint64{level.Committed, level.Removed, first, second, backedIn(r, 0).UpTo, backedIn(r, 1).UpTo}
}

func (c counts) with(other counts) counts {
	for i := range c {
		c[i] = max(c[i], other[i])
	}
	return c
}

func (c counts) exceed(other counts) bool { return other.with(c) != other }

// noteIncomplete logs that only the twin has some keys or packs, so that it is not given up for lost (R8).
func (s *Service) noteIncomplete(ctx context.Context) (err error) {
	if view(s, s.complete) {
		_, err = (&packdir.Command{Lack: &packdir.Lack{Cell: s.Peers.Self().Cell}}).Propose(ctx, s.Log)
	}
	return err
}

// hear adopts what one node of the twin has. A step that fails does not keep back the others.
func (st *starter) hear(ctx context.Context, id vault.NodeID) error {
	from := &twinReader{at: st.Peers.Node(id), calls: &leaderlessCalls}
	unbegun := from.begin(ctx)
	if st.mayBeGivenUp(from.Outline) {
		if err := st.checkMarks(ctx); errors.Is(err, errBehindMarks) {
			return unbegun
		} else if err != nil {
			return err
		}
	}
	if err := st.beginCopy(ctx); err != nil {
		return err
	}
	if unbegun != nil {
		return errors.Join(unbegun, st.refreshMap(ctx, from), st.copyRecords(ctx, from))
	}
	earlier := errors.Join(st.refreshMap(ctx, from), st.copyHolds(ctx, from), st.copyTrails(ctx, from))
	if err := errors.Join(st.copyRecords(ctx, from), st.copyRegistries(ctx, from)); err != nil {
		return errors.Join(earlier, err)
	}
	now, err := call(ctx, from.outline, from.at, &Nothing{})
	if err != nil {
		return errors.Join(earlier, err)
	}
	return errors.Join(earlier, st.finishCopy(ctx, from, now.Run))
}

// givesUpOn counts a failure against a node of the twin, unless this cell or the link may be to blame.
func (st *starter) givesUpOn(ctx context.Context, id vault.NodeID) bool {
	if !wire.Down(st.Peers.Node(id)) && st.Log.Barrier(ctx) == nil {
		st.failedToTell[id]++
	}
	return st.failedToTell[id] >= leaderlessTries
}

// nodeState is how far one node has applied its log.
type nodeState struct {
	from    vault.NodeID
	applied uint64
	counts  counts
}

// askTwinsNodes returns the state of each, the furthest first. One that does not answer is at 0.
func (s *Service) askTwinsNodes(ctx context.Context, reach func(vault.NodeID) (wire.Caller, func())) []nodeState {
	self := s.Peers.Self()
	return askNodes(ctx, s.Peers.Map().Members(self.SiteID().Other(), self.CellID()), reach)
}

// known reaches a node unless it is known to be down.
func (s *Service) known(id vault.NodeID) (wire.Caller, func()) { return s.Peers.Node(id), func() {} }

func askNodes(ctx context.Context, nodes []*site.Node, reach func(vault.NodeID) (wire.Caller, func())) []nodeState {
	ctx, cancel := context.WithTimeout(ctx, leaderlessPatience)
	defer cancel()
	states := make([]nodeState, len(nodes))
	var all sync.WaitGroup
	for i, node := range nodes {
		all.Go(func() {
			to, done := reach(node.NodeID())
			defer done()
			standing, _ := appliedCall.Call(ctx, to, &Nothing{})
			states[i] = nodeState{from: node.NodeID(), applied: standing.GetApplied()}
			copy(states[i].counts[:], standing.GetCounts())
		})
	}
	all.Wait()
	slices.SortFunc(states, func(a, b nodeState) int { return cmp.Compare(b.applied, a.applied) })
	return states
}
