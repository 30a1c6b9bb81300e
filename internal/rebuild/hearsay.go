package rebuild

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/kv"
	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

// A twin that has no leader cannot say what is current. But all that any of its nodes has applied
// was committed, and an ID only moves forward. So a cell that must serve alone first adopts that.

// HearsayFamily starts the names of the calls that a node answers from its own disk, at any stage.
const HearsayFamily = "hearsay"

const (
	// hearsayPatience is how long a node that answers pings is given to say how far it is.
	hearsayPatience = 10 * time.Second
	// hearsayTries keeps one faulty node of the twin from closing this site for good.
	hearsayTries = 3
)

var (
	appliedCall        = wire.NewMethod[Nothing, Standing](HearsayFamily+".applied", vault.RoleNode)
	heardSummariesCall = wire.NewMethod[Page, Page](HearsayFamily+".summaries", vault.RoleNode)
	heardCopyCall      = wire.NewMethod[CopyRequest, CopyReply](HearsayFamily+".copy", vault.RoleNode)
)

func (s *Service) registerHearsay() {
	appliedCall.Handle(s.Server, func(context.Context, *vault.Identity, *Nothing) (*Standing, error) {
		return &Standing{Applied: s.Log.Applied()}, nil
	})
	heardSummariesCall.Handle(s.Server, fromSnapshot(s, serveSummaries))
	heardCopyCall.Handle(s.Server, fromSnapshot(s, serveCopy))
}

// fromSnapshot answers from all that this node has applied.
func fromSnapshot[Request, Reply any](
	s *Service, serve func(context.Context, kv.Reader, *Request) (*Reply, error),
) func(context.Context, *vault.Identity, *Request) (*Reply, error) {
	return func(ctx context.Context, _ *vault.Identity, request *Request) (*Reply, error) {
		state, release := s.Log.Snapshot()
		defer release()
		return serve(ctx, state, request)
	}
}

// readAlone serves reads, once the cell has all that the twin's nodes within reach have to tell.
func (st *starter) readAlone(ctx context.Context) error {
	if from, applied := st.furthestAtTwin(ctx); applied > st.heardUpTo {
		st.setStage(Stage_CLOSED)
		if err := st.copyFrom(ctx, records{st.Peers.Node(from), heardSummariesCall, heardCopyCall}); err != nil {
			st.failedToTell[from]++
			return err
		}
		st.heardUpTo = applied
	}
	if st.Stage() == Stage_READING {
		return nil
	}
	return st.enter(ctx, Stage_READING)
}

func (st *starter) furthestAtTwin(ctx context.Context) (from vault.NodeID, applied uint64) {
	ctx, cancel := context.WithTimeout(ctx, hearsayPatience)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	self := st.Peers.Self()
	for _, node := range st.Peers.Map().Members(self.SiteID().Other(), self.CellID()) {
		if st.failedToTell[node.NodeID()] >= hearsayTries {
			continue
		}
		all.Go(func() {
			standing, _ := appliedCall.Call(ctx, st.Peers.Node(node.NodeID()), &Nothing{}) // it is asked again
			mu.Lock()
			defer mu.Unlock()
			if standing.GetApplied() > applied {
				from, applied = node.NodeID(), standing.Applied
			}
		})
	}
	all.Wait()
	return from, applied
}
