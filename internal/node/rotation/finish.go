package rotation

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/node/buckets"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// stepGap spaces the tries of a step, and stepTimeout bounds one.
	stepGap     = 2 * time.Second
	stepTimeout = 2 * time.Minute
	// byCluster is whom the audit trail names for what the nodes do by themselves.
	byCluster = "guard"
)

var (
	remainderCall = wire.NewMethod[RemainderRequest, Remainder]("secret.remainder", vault.RoleNode, wire.NeedsLeader)
	errRemains    = vault.Errorf(vault.Busy, "an old secret still opens something")
)

// finish is the leader's job. It waits for a new map while no rotation is under way.
func (s *service) finish(ctx context.Context, _ uint64) {
	for {
		for warned := ""; (s.Keyring().Generation.Unfinished() || s.Credentials.LacksKept()) && ctx.Err() == nil; {
			err := s.step(ctx, s.Keyring())
			if err == nil {
				continue
			}
			if vault.KindOf(err) != vault.Busy && err.Error() != warned && ctx.Err() == nil {
				warned = err.Error()
				s.Logger.Warn("cannot go on changing the master secret yet", "error", err)
			}
			pace.Sleep(ctx, stepGap)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.newMap:
			s.Settings.TakeLogged()
		}
	}
}

// resealOnce is the job of each leader of a cell 0, whose disks may be from before a rotation that is complete.
func (s *service) resealOnce(ctx context.Context, _ uint64) {
	for s.Keyring().InForce() > 0 && s.Reseal(ctx) != nil && pace.Sleep(ctx, stepGap) {
		continue
	}
}

func (s *service) step(ctx context.Context, ring *keyring.Ring) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	switch {
	case ring.Generation.Changing():
		return s.bringIntoForce(ctx, ring)
	case s.Credentials.LacksKept():
		return s.listKeptAgain(ctx, ring)
	case ring.Generation.Unfinished():
		return s.complete(ctx, ring)
	}
	return nil
}

// listKeptAgain is for disks from before a rotation, whose nodes have learnt of it only from their configs.
func (s *service) listKeptAgain(ctx context.Context, ring *keyring.Ring) error {
	if err := s.Settings.ConfirmAtBothSites(ctx); err != nil || !s.Credentials.LacksKept() {
		return err
	}
	if err := s.Credentials.ListKept(ctx, ring); err != nil {
		return err
	}
	return s.spread(ctx)
}

func (s *service) bringIntoForce(ctx context.Context, ring *keyring.Ring) error {
	if err := s.spread(ctx); err != nil {
		return err
	}
	if err := s.Credentials.ListKept(ctx, ring); err != nil {
		return err
	}
	if err := s.spread(ctx); err != nil {
		return err
	}
	return s.advance(ctx, ring.Generation, "is in force", func(m *site.Map, g *site.Generation) { g.InForce, g.Date = g.Number, m.Credentials.Date })
}

func (s *service) complete(ctx context.Context, ring *keyring.Ring) error {
	// A commit may pass from a cell that has yet to be asked to one that has been, so it takes two rounds.
	for range 2 {
		if left := s.remainder(ctx, ring.InForce()); left.SizeVT() > 0 {
			return errRemains
		}
	}
	if err := s.spread(ctx); err != nil {
		return err
	}
	request := requests.Own()
	if err := s.Records.Change(ctx, request, func(tx *records.Tx) error {
		enrol.DropKept(tx, ring.InForce())
		request.Events = buckets.DropEnded(tx, ring, byCluster)
		return nil
	}); err != nil {
		return err
	}
	return s.advance(ctx, ring.Generation, "alone opens what is stored", func(_ *site.Map, g *site.Generation) { g.Complete = true })
}

// advance changes the map's generation, if that is still as it was.
func (s *service) advance(ctx context.Context, was *site.Generation, outcome string, change func(*site.Map, *site.Generation)) error {
	event := &catalog.Event{Action: action, By: byCluster, Detail: fmt.Sprintf("the master secret %s %s", api.Fingerprint(was.Root), outcome)}
	_, err := s.Settings.Update(ctx, requests.Own(event), func(m *site.Map) error {
		g := m.Generation()
		if g == nil || !bytes.Equal(g.Former, was.Former) || g.InForce != was.InForce || g.Complete {
			return vault.Errorf(vault.Busy, "the rotation has moved on")
		}
		change(m, g)
		return nil
	})
	return err
}

// spread returns once this node's map and records are in force in every catalog cell, and at each other node that answers.
func (s *service) spread(ctx context.Context) error {
	if err := s.Settings.Spread(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	var all errgroup.Group
	all.SetLimit(nodesAtOnce)
	m := s.Peers.Map()
	for _, node := range m.Nodes {
		if m.Cells[node.Cell].Joining {
			all.Go(func() error { return s.Settings.Refresh(ctx, s.Peers.Node(node.NodeID())) })
		}
	}
	_ = all.Wait() // such a node holds no key, and asks a catalog cell before it serves a client
	return nil
}

// remainder asks every catalog cell of both sites.
func (s *service) remainder(ctx context.Context, generation uint32) *Remainder {
	var (
		all  errgroup.Group
		mu   sync.Mutex
		left = new(Remainder)
		m    = s.Peers.Map()
	)
	all.SetLimit(nodesAtOnce)
	for _, cell := range m.OpenCells() {
		for at := range vault.Site(vault.Sites) {
			all.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
				defer cancel()
				reply, err := remainderCall.Call(ctx, s.Peers.Cell(at, cell), &RemainderRequest{Generation: generation})
				if err != nil {
					reply = &Remainder{Waiting: err.Error()}
				}
				mu.Lock()
				defer mu.Unlock()
				if left.OldKeys += reply.OldKeys; reply.Waiting != "" {
					left.Waiting = max(left.Waiting, fmt.Sprintf("cell %d of %s: %s", cell, m.Sites[at].Name, reply.Waiting)) // the same each time
				}
				return nil
			})
		}
	}
	_ = all.Wait() // none fails
	return left
}

// serveRemainder passes the call on to the leader.
func (s *service) serveRemainder(ctx context.Context, _ *vault.Identity, request *RemainderRequest) (*Remainder, error) {
	switch leader, _ := s.Log.Leader(); {
	case leader != 0 && leader != s.Peers.Self().NodeID() && !request.Passed:
		return remainderCall.Call(ctx, s.Peers.Node(leader), &RemainderRequest{Generation: request.Generation, Passed: true})
	case leader != s.Peers.Self().NodeID():
		return &Remainder{Waiting: "it is choosing a leader"}, nil
	case s.Keyring().InForce() < request.Generation:
		return &Remainder{Waiting: "it has yet to hear that the secret is in force"}, nil
	}
	left := new(Remainder)
	left.OldKeys, left.Waiting = s.Keys.OldKeys(request.Generation)
	if s.Peers.Self().Cell == 0 && left.SizeVT() == 0 {
		return left, s.Reseal(ctx)
	}
	return left, nil
}

func (s *service) follow(ctx context.Context, _ *vault.Identity, request *api.FollowRotationRequest) (*api.RotationProgress, error) {
	if err := s.Settings.Confirm(ctx); err != nil {
		return nil, err
	}
	progress := &api.RotationProgress{Map: s.Peers.Map()}
	g := progress.Map.Generation()
	if g.Changing() || g.GetInForce() == 0 {
		return progress, nil
	}
	if request.Enforce {
		return progress, vault.NoEffect(s.spread(ctx))
	}
	if !g.Complete {
		left := s.remainder(ctx, g.InForce)
		progress.OldKeys, progress.Waiting = left.OldKeys, left.Waiting
	}
	return progress, nil
}
