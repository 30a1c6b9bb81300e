package index

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A late owner or hub is done without only once another has said all that it could have: the standby, or the other
// site's hub, which hears the same offers. No spare hub is asked, since it would know of no race, and both racers would win.

// usualAnswers times as long as hubs usually take is what makes one late.
const usualAnswers = 3

// usualTime is a moving average.
type usualTime struct{ nanos atomic.Int64 }

func (u *usualTime) get() time.Duration { return time.Duration(u.nanos.Load()) }

func (u *usualTime) note(took time.Duration) { u.nanos.Add(int64(took-u.get()) / 8) }

func (a answers) all(least status) bool {
	for row := range len(a) / answerBytes {
		if a.status(row) < least {
			return false
		}
	}
	return true
}

// startAsking asks a site's hubs, and times them.
func (s *Service) startAsking(ctx context.Context, at vault.Site, o op, rows []byte, usual *usualTime) <-chan answers {
	got, began := make(chan answers, 1), time.Now()
	go func() {
		all := s.askHubs(ctx, at, o, rows)
		usual.note(time.Since(began))
		got <- all
	}()
	return got
}

// awaitOrHedge returns nil if the answers are late, and the ration has a hedge.
func (s *Service) awaitOrHedge(got <-chan answers, fellows time.Duration) answers {
	hedges := &s.peers.Health().Hedges
	late := time.NewTimer(hedges.After(fellows))
	defer late.Stop()
	select {
	case all := <-got:
		return all
	case <-late.C:
	}
	if len(got) == 0 && hedges.Take() {
		return nil
	}
	return <-got
}

// lookUpNear asks this site's hubs, and the other's too if those are late.
func (s *Service) lookUpNear(ctx context.Context, ids []byte) answers {
	usual := &s.hub.usualLookup
	near := s.startAsking(ctx, s.here(), opLookup, ids, usual)
	if got := s.awaitOrHedge(near, usualAnswers*usual.get()); got != nil {
		return got
	}
	select {
	case got := <-near:
		return got
	case got := <-s.startAsking(ctx, s.here().Other(), opLookup, ids, new(usualTime)):
		if got.all(sure) {
			return got
		}
		return <-near
	}
}

// offerAtBothSites leaves a site's answers unreached if they are late, and the other site has given all of its own.
func (s *Service) offerAtBothSites(ctx context.Context, o op, rows []byte) (got [vault.Sites]answers) {
	var coming [vault.Sites]<-chan answers
	for at := range vault.Site(vault.Sites) {
		coming[at] = s.startAsking(ctx, at, o, rows, &s.hub.usualOffer[at])
	}
	began, last := time.Now(), 0
	select {
	case got[0] = <-coming[0]:
		last = 1
	case got[1] = <-coming[1]:
	}
	if !got[1-last].all(unsure) {
		got[last] = <-coming[last]
		return got
	}
	// A rival who hears both hubs may then choose otherwise, so a hub that is only a little late is waited for.
	patience := site.LagAfter + max(time.Since(began), usualAnswers*s.hub.usualOffer[last].get())
	if got[last] = s.awaitOrHedge(coming[last], patience); got[last] == nil {
		got[last] = newAnswers(len(rows) / o.rowBytes())
	}
	return got
}

// waitForMost is wait, but leaves out the owners that are asked last, and the last few if they lag. It returns their shares.
func (s *Service) waitForMost(ctx context.Context, j journey) (out answers, late journey) {
	type result struct {
		share int
		got   answers
	}
	health := s.peers.Health()
	out, late = newAnswers(j.count), journey{j.count, make([]share, len(j.shares))}
	laggards, results, awaited := health.Hedges.BeginRound(), make(chan result, len(j.shares)), 0
	for i, sh := range j.shares {
		if late.shares[i] = sh; sh.rows != nil && !site.Avoids(s.peers, sh.owner) {
			awaited++
			go func() {
				got, _ := sh.ticket.Wait(ctx)
				results <- result{i, got}
			}()
		}
	}
	for ; awaited > 0; awaited-- {
		r, came, err := site.Await(ctx, laggards, results)
		if !came {
			for _, sh := range late.shares {
				if sh.rows != nil && err == nil && !site.Avoids(s.peers, sh.owner) {
					health.Note(sh.owner, site.Lagging)
				}
			}
			break
		}
		j.shares[r.share].spread(r.got, out, answerBytes)
		if late.shares[r.share] = (share{}); awaited-1 <= vault.CellFailures {
			laggards.FellowsAnswered()
		}
	}
	return out, late
}
