package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// An open upload holds cleanup up. A client that only falls silent may be asleep, and has the whole
// upload timeout. One that has hung up, or talks of other things, has only as long as a client
// keeps trying. Ending an upload is always safe: its commit is then refused (R7).
const (
	leastDesertion = time.Minute
	// A client bears an outage for this share of its upload's age, and desertionSlack.
	desertionShare = 4
	desertionSlack = 10 * time.Second
	// An upload must look deserted twice, desertionGap apart. That is longer than a renewal takes to come.
	desertionGap = 5 * time.Second
	// With more live uploads than this, a client may be held up for long by the crowd. None is ended until leastDesertion after it.
	crowd       = 256
	maxSuspects = 1 << 14
	maxAborts   = 256
)

var sightingsCall = wire.NewMethod[SightingsRequest, Sightings]("gateway.sightings", vault.RoleNode, wire.Ordinary)

// visit is a client's last call about an upload.
type visit struct {
	at   time.Time
	line *wire.Line
}

// secondHand marks the context of another node's call for a client. That node's connection says nothing of the client's.
type secondHand struct{}

func (s *session) noteVisit(ctx context.Context) {
	if ctx.Value(secondHand{}) == nil {
		s.visit.Store(&visit{time.Now(), wire.LineOf(ctx)})
	}
}

func (g *Gateway) sightings(_ context.Context, _ *vault.Identity, request *SightingsRequest) (*Sightings, error) {
	reply := new(Sightings)
	for _, raw := range request.Uploads {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		if s, ok := g.sessions.Peek(id); ok {
			if last := s.visit.Load(); last != nil {
				ago := time.Since(last.at)
				asleep := last.line == nil || last.line.SilentFor(ago-desertionSlack)
				reply.Sightings = append(reply.Sightings, &Sighting{Upload: raw, Ago: int64(ago), Asleep: asleep})
			}
		}
	}
	return reply, nil
}

// endDeserted is a leader's job. A new leader counts ages from its own first look.
func (g *Gateway) endDeserted(ctx context.Context, _ uint64) {
	var firstSeen map[vault.BackupID]time.Time
	var before map[vault.BackupID]bool
	var crowded time.Time
	for pace.Tick(ctx, desertionGap) {
		firstSeen = g.openUploads(firstSeen)
		deserted := g.findDeserted(ctx, firstSeen)
		if len(firstSeen)-len(deserted) > crowd {
			crowded = time.Now()
		}
		if time.Since(crowded) < leastDesertion {
			deserted = nil
		}
		var aborts errgroup.Group
		aborts.SetLimit(maxAborts)
		for id := range deserted {
			if before[id] {
				aborts.Go(func() error { return g.Twin.Abort(ctx, id) })
			}
		}
		_ = aborts.Wait() // what is still open is found again
		before = deserted
	}
}

// openUploads returns when each upload that a client has open here was first seen.
func (g *Gateway) openUploads(known map[vault.BackupID]time.Time) map[vault.BackupID]time.Time {
	state, release := g.Log.Snapshot()
	defer release()
	open, now := map[vault.BackupID]time.Time{}, time.Now()
	for u := range catalog.Uploads(state) {
		if id := u.ID(); id.Home() == g.Peers.Self().SiteID() && u.Replaces == nil && u.Group == nil {
			if open[id] = known[id]; open[id].IsZero() {
				open[id] = now
			}
		}
	}
	return open
}

func (g *Gateway) findDeserted(ctx context.Context, firstSeen map[vault.BackupID]time.Time) map[vault.BackupID]bool {
	request := new(SightingsRequest)
	for id, since := range firstSeen {
		if time.Since(since) >= desertionGap && len(request.Uploads) < maxSuspects {
			request.Uploads = append(request.Uploads, id[:])
		}
	}
	if len(request.Uploads) == 0 {
		return nil
	}
	latest, err := g.gatherSightings(ctx, request)
	if err != nil {
		return nil
	}
	deserted := map[vault.BackupID]bool{}
	for _, raw := range request.Uploads {
		id := vault.BackupID(raw)
		age := time.Since(firstSeen[id])
		// No node knows an upload whose gateway has died, until its client renews it elsewhere.
		last := cmp.Or(latest[string(raw)], &Sighting{Ago: int64(age)})
		if !last.Asleep && time.Duration(last.Ago) >= max(leastDesertion, desertionSlack+age/desertionShare) {
			deserted[id] = true
		}
	}
	return deserted
}

// gatherSightings returns each upload's latest sighting by a node of the cell that is up.
func (g *Gateway) gatherSightings(ctx context.Context, request *SightingsRequest) (map[string]*Sighting, error) {
	ctx, cancel := context.WithTimeout(ctx, desertionGap)
	defer cancel()
	var mu sync.Mutex
	var asking errgroup.Group
	latest := map[string]*Sighting{}
	for _, member := range g.Peers.Members() {
		asking.Go(func() error {
			reply, err := sightingsCall.Call(ctx, g.Peers.Node(member.NodeID()), request)
			if err != nil && g.Peers.Alive(member.NodeID()) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for _, seen := range reply.GetSightings() {
				if known := latest[string(seen.Upload)]; known == nil || seen.Ago < known.Ago {
					latest[string(seen.Upload)] = seen
				}
			}
			return nil
		})
	}
	return latest, asking.Wait()
}
