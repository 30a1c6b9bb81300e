package gateway

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/index"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// A put stores its chunks while it offers them to the index. Where another upload's copy came first, it claims and returns that one.
//
// Like machines that back up together lose many such races, since all ask before any has sent. Each loser is stored in vain,
// and so are the drafts that point to it. So while a node sees races, its puts look their chunks up again and leave out those
// that have come meanwhile, and they complete their drafts only once the offers are answered. See journal/races-of-first-backups.md.

const (
	// raceRounds is how many winners a chunk's writer tries before it keeps its own copy.
	raceRounds = 2
	// A put that finds one in raceShare of its chunks stored by others has paid for a lookup. The node then expects races for raceMemory.
	raceShare, raceMemory = 32, 5 * time.Second
)

// races remembers when a put last met many rivals. It only steers.
type races struct{ last atomic.Pointer[time.Time] }

func (r *races) note(lost, all int) {
	if lost*raceShare >= all {
		r.last.Store(new(time.Now()))
	}
}

func (r *races) likely() bool {
	last := r.last.Load()
	return last != nil && time.Since(*last) < raceMemory
}

// putting is a Put whose chunks have been verified.
type putting struct {
	*Gateway
	how    storing
	epochs vault.Cycles

	chunks []pack.Chunk
	// For each chunk, own is the copy that this put has stored, if any, and refs is the one to use.
	own, refs []vault.Ref
	// liveAfter holds for all of refs.
	liveAfter vault.Cycles
}

func (g *Gateway) put(ctx context.Context, from *vault.Identity, permit *PutPermit, request *api.PutRequest) (*api.PutReply, error) {
	chunks, err := g.verifyAll(ctx, from.Name, request)
	if err == nil {
		err = checkDrafts(request)
	}
	if err != nil {
		return nil, err
	}
	p := &putting{
		Gateway: g, how: storing{urgent: permit.Urgent, alone: permit.Alone}, epochs: permit.epochs(),
		chunks: chunks, own: make([]vault.Ref, len(chunks)), refs: make([]vault.Ref, len(chunks)),
		liveAfter: vault.Cycles{math.MaxUint64, math.MaxUint64},
	}
	if request.Cell != nil && *request.Cell == g.Peers.Self().Cell {
		p.how.where = packs.Here
	}
	refs, err := p.run(ctx, request.Drafts)
	if err != nil {
		return nil, err
	}
	grant := g.grants.issue(grantWritten, vault.BackupID(request.Upload), refset.Of(refs...), p.liveAfter)
	return &api.PutReply{Refs: vault.AppendRefs(nil, refs), Grant: grant}, nil
}

// run returns the chunks' refs once all are durable at both sites, and then the drafts' unless those point to other copies.
func (p *putting) run(ctx context.Context, drafts [][]byte) ([]vault.Ref, error) {
	began, wary, sent := time.Now(), p.races.likely(), len(p.chunks)
	if wary {
		p.refs = p.Index.Lookup(ctx, pick(p.chunks, p.placesWhere(func(int) bool { return true }), idOf))
	}
	var assumed []vault.Ref
	var err error
	if fresh := p.placesWhere(func(at int) bool { return p.refs[at].IsZero() }); len(drafts) > 0 {
		assumed, err = p.storeWithDrafts(ctx, fresh, drafts, wary)
	} else {
		err = p.store(ctx, fresh)
	}
	if err == nil {
		err = p.settleRaces(ctx, began)
	}
	if !slices.Equal(assumed, p.refs) {
		return p.refs[:sent], err
	}
	return p.refs, err
}

func (p *putting) placesWhere(holds func(at int) bool) (places []int) {
	for at := range p.chunks {
		if holds(at) {
			places = append(places, at)
		}
	}
	return places
}

func pick[From, To any](all []From, places []int, part func(From) To) []To {
	picked := make([]To, len(places))
	for i, at := range places {
		picked[i] = part(all[at])
	}
	return picked
}

func whole[T any](one T) T                { return one }
func idOf(chunk pack.Chunk) vault.ChunkID { return chunk.ID }

// store makes the chunks at some places durable, and offers them meanwhile.
func (p *putting) store(ctx context.Context, places []int) error {
	if len(places) == 0 {
		return nil
	}
	pending, err := p.append(p.how, pick(p.chunks, places, whole))
	if err != nil {
		return vault.NoEffect(err)
	}
	for i, at := range places {
		p.own[at] = pending.Refs[i]
	}
	return p.await(ctx, pending, p.offer(ctx, places))
}

// offered is some chunks whose own copies the index has heard of.
type offered struct {
	places []int
	// stale holds the ref that each was to replace, if any.
	stale []vault.Ref
	at    time.Time
}

// offer offers the own copies at some places, each in the place of its ref so far, and takes the winners for their refs.
func (p *putting) offer(ctx context.Context, places []int) offered {
	o := offered{places, pick(p.refs, places, whole), time.Now()}
	p.publish(ctx, o)
	return o
}

func (p *putting) publish(ctx context.Context, o offered) {
	ids, own := pick(p.chunks, o.places, idOf), pick(p.own, o.places, whole)
	winners := p.Committer.Offer(ctx, p.Committer.ClaimsIf(p.how.alone), ids, own, o.stale)
	for i, at := range o.places {
		p.refs[at] = winners[i]
	}
}

// await returns once offered chunks are durable at both sites.
func (p *putting) await(ctx context.Context, pending *packs.Pending, o offered) error {
	liveAfter, err := pending.Wait(ctx)
	if err != nil {
		// The flush outlives a caller that gives up, whose next try can use it.
		if ctx.Err() == nil {
			p.withdraw(ctx, o)
		}
		return vault.NoEffect(err)
	}
	if p.liveAfter = p.liveAfter.Min(liveAfter); time.Since(o.at) > index.Grace {
		p.publish(ctx, o) // the first entries may have been purged
	}
	displaced := p.Committer.Displaced(ctx, o.at, func(yield func(vault.ChunkID, vault.Ref) bool) {
		for _, at := range o.places {
			if p.refs[at] == p.own[at] && !yield(p.chunks[at].ID, p.own[at]) {
				return
			}
		}
	})
	for _, at := range o.places {
		if winner, ok := displaced[p.refs[at]]; ok {
			p.refs[at] = winner
		}
	}
	return nil
}

func (p *putting) withdraw(ctx context.Context, o offered) {
	_ = p.Index.Drop(ctx, pick(p.chunks, o.places, idOf), pick(p.own, o.places, whole)) // the index purges them by itself too, later
}

// settleRaces claims the rivals, which makes the put's own copies garbage. Where it cannot, it offers its own in their place.
func (p *putting) settleRaces(ctx context.Context, began time.Time) error {
	isRival := func(at int) bool { return p.refs[at] != p.own[at] }
	open := p.placesWhere(isRival)
	if len(open) == 0 {
		return nil
	}
	p.liveAfter = p.liveAfter.Min(p.epochs)
	// The winners began their flush before this one, so this one's time is a fair measure.
	patience := min(max(time.Since(began), commit.LeastPatience), commit.MostPatience)
	loser := commit.Loser{Sites: p.Committer.ClaimsIf(p.how.alone), Epochs: p.epochs, Since: began, Patience: patience}
	for round := 0; round < raceRounds && len(open) > 0; round++ {
		rivals := pick(p.refs, open, whole)
		missed := p.Committer.ClaimWinners(ctx, loser, pick(p.chunks, open, idOf), rivals)
		if ctx.Err() != nil { // its misses say nothing about the rivals
			return vault.Errorf(vault.Unavailable, "claim chunks: %v", context.Cause(ctx))
		}
		for i, at := range open {
			p.refs[at] = rivals[i]
		}
		var stored, unstored []int
		for _, at := range open {
			if missed.Has(p.refs[at]) && p.own[at].IsZero() {
				unstored = append(unstored, at)
			} else if missed.Has(p.refs[at]) {
				stored = append(stored, at)
			}
		}
		p.offer(ctx, stored)
		if err := p.store(ctx, unstored); err != nil {
			return err
		}
		open = slices.DeleteFunc(append(stored, unstored...), func(at int) bool { return !isRival(at) })
	}
	for _, at := range open { // its rival has not been claimed
		p.refs[at] = p.own[at]
	}
	p.races.note(len(p.placesWhere(isRival)), len(p.chunks))
	return nil
}
