package health

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Wait pauses at least this long between rounds, and never for less than a round took.
const (
	firstPause   = 10 * time.Millisecond
	longestPause = 500 * time.Millisecond
)

// maxFurther is how many nodes are asked for what a first answer could not see.
const maxFurther = 16

// Door is a way into a site that also leads to single nodes.
type Door interface {
	wire.Caller
	// Node returns nil if the site has none of that name.
	Node(name string) wire.Caller
}

// Ask gathers the cluster's health through the first of the callers, one for each site that may be used. If that one
// cannot see most of every cell, it asks the next too, and then nodes that neither has heard, through each Door.
func Ask(ctx context.Context, request *api.StatusRequest, sites ...wire.Caller) (*Cluster, error) {
	all, err := gather(ctx, request, sites)
	if err == nil && anyUnreached(all.StatusReply) && pace.Sleep(ctx, reachPause) {
		all, err = gather(ctx, request, sites)
	}
	if err != nil {
		return nil, err
	}
	return all.judge(), nil
}

func gather(ctx context.Context, request *api.StatusRequest, sites []wire.Caller) (*view, error) {
	var (
		all      view
		failure  error
		answered []wire.Caller
	)
	for _, site := range sites {
		reply, err := askOne(ctx, request, site)
		if vault.Transient(err) {
			failure = vault.Rekind(vault.Unavailable, err)
			continue
		} else if err != nil {
			return nil, err
		}
		if answered = append(answered, site); all.add(reply) {
			break
		}
	}
	if all.StatusReply == nil {
		return nil, failure
	}
	all.widen(ctx, request, unheard(all.StatusReply, answered))
	return &all, nil
}

// Widen adds what other nodes see to a reply that has just been gathered.
func Widen(ctx context.Context, request *api.StatusRequest, reply *api.StatusReply, others ...wire.Caller) *api.StatusReply {
	all := view{StatusReply: reply, arrived: time.Now()}
	all.widen(ctx, request, others)
	for _, site := range all.Sites {
		for _, cell := range site.Cells {
			cell.Age(all.arrived)
		}
	}
	return all.StatusReply
}

func askOne(ctx context.Context, request *api.StatusRequest, node wire.Caller) (*api.StatusReply, error) {
	reply, err := api.Status.Call(ctx, node, request)
	if err == nil && len(reply.Sites) != vault.Sites {
		return nil, errors.New("status: the answer does not describe two sites")
	}
	return reply, err
}

// view is the best of several replies. Its clocks are of the moment when the last arrived.
type view struct {
	*api.StatusReply
	arrived time.Time
	linked  bool // one of them alone has seen both sites
}

// add reports whether most of every cell has now been seen.
func (v *view) add(reply *api.StatusReply) (whole bool) {
	linked := v.linked || seesBothSites(reply)
	for i, earlier := range v.GetSites() {
		if silent(earlier) {
			continue
		}
		for id, cell := range earlier.Cells {
			if cell.Age(v.arrived); cell.Split() && id < len(reply.Sites[i].Cells) && reply.Sites[i].Cells[id].HasLeader() {
				earlier.Cells[id] = reply.Sites[i].Cells[id]
			}
		}
		reply.Sites[i] = earlier
	}
	*v = view{reply, time.Now(), linked}
	return !slices.ContainsFunc(v.Sites, partlySeen)
}

// widen asks the nodes all at once, since most may be down.
func (v *view) widen(ctx context.Context, request *api.StatusRequest, nodes []wire.Caller) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan *api.StatusReply, len(nodes))
	for _, node := range nodes {
		go func() {
			reply, _ := askOne(ctx, request, node) // one that is down gives nil
			replies <- reply
		}()
	}
	for range nodes {
		if reply := <-replies; reply != nil && v.add(reply) {
			return
		}
	}
}

// unheard returns silent members of the cells that may work on without those that answered, from each such cell in turn.
func unheard(reply *api.StatusReply, sites []wire.Caller) (nodes []wire.Caller) {
	var byCell [][]wire.Caller
	for _, site := range reply.Sites {
		for _, cell := range site.Cells {
			if cell.Split() {
				byCell = append(byCell, silentMembers(cell, sites))
			}
		}
	}
	for rank := range maxFurther {
		for _, members := range byCell {
			if rank < len(members) {
				nodes = append(nodes, members[rank])
			}
		}
	}
	return nodes[:min(len(nodes), maxFurther)]
}

func silentMembers(cell *api.CellStatus, sites []wire.Caller) (nodes []wire.Caller) {
	for _, member := range cell.Nodes {
		for _, site := range sites {
			if door, ok := site.(Door); ok && member.Report == nil {
				if node := door.Node(member.Name); node != nil {
					nodes = append(nodes, node)
				}
			}
		}
	}
	return nodes
}

func seesBothSites(reply *api.StatusReply) bool { return !slices.ContainsFunc(reply.Sites, silent) }

func partlySeen(site *api.SiteStatus) bool {
	return silent(site) || slices.ContainsFunc(site.Cells, (*api.CellStatus).Split)
}

func silent(site *api.SiteStatus) bool { return !slices.ContainsFunc(site.Cells, answers) }

func answers(cell *api.CellStatus) bool {
	return slices.ContainsFunc(cell.Nodes, func(node *api.NodeStatus) bool { return node.Report != nil })
}

// Wait asks until done is content or patience runs out, when its error is Unavailable
// and names the first problem. done also sees nil when no node answered.
func Wait(ctx context.Context, patience time.Duration, done func(*Cluster) bool, sites ...wire.Caller) error {
	began := time.Now()
	for pause := firstPause; ; pause = min(pause+pause/4, longestPause) {
		asked := time.Now()
		cluster, err := Ask(ctx, &api.StatusRequest{Quick: true}, sites...)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil && !vault.Transient(err) {
			return err
		}
		if done(cluster) {
			return nil
		}
		left := patience - time.Since(began)
		if left <= 0 {
			if cluster != nil && len(cluster.Problems) > 0 {
				err = errors.New(cluster.Problems[0])
			}
			return errNotHealthy(patience, err)
		}
		pace.Sleep(ctx, min(max(pause, time.Since(asked)), left))
	}
}

func errNotHealthy(patience time.Duration, why error) error {
	return vault.Errorf(vault.Unavailable, "the cluster is not healthy after %v: %v", patience, why)
}

// AwaitHealthy returns the first full answer that is healthy. If patience runs out, it returns the last with an error.
// Wait's answers are quick ones, and the cluster may have changed since, so only the full one counts.
func AwaitHealthy(ctx context.Context, patience time.Duration, sites ...wire.Caller) (*Cluster, error) {
	isHealthy := func(c *Cluster) bool { return c != nil && c.Healthy }
	for end := time.Now().Add(patience); ; {
		if err := Wait(ctx, time.Until(end), isHealthy, sites...); err != nil && !errors.Is(err, vault.Unavailable) {
			return nil, err
		}
		cluster, err := Ask(ctx, new(api.StatusRequest), sites...)
		switch {
		case isHealthy(cluster):
			return cluster, nil
		case err != nil && !vault.Transient(err):
			return nil, err
		case time.Now().Before(end):
			pace.Sleep(ctx, firstPause)
		case err != nil:
			return nil, err
		default:
			return cluster, errNotHealthy(patience, errors.New(cluster.Problems[0]))
		}
	}
}
