package cases

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/guard"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Any backup, hold, lock or erasure may change whether a case is retained. So each home's leader remembers which of its
// backups hold an open case's paths, and a list of the cases has it search only the new ones. None of this can close a case.

const (
	// listPatience is how long a list waits before it falls back on the recorded states, which followCases renews each followEvery.
	listPatience = 3 * time.Second
	followEvery  = time.Minute
	followAtOnce = 8
	maxTrails    = 4096
)

var standingCall = wire.NewMethod[StandingRequest, Share]("cases.standing", vault.RoleNode, wire.NeedsLeader)

// trail is how far a home has searched for a case. One that is stored is never changed.
type trail struct {
	after []byte
	// holders may hold the paths.
	holders map[vault.BackupID]holderState
}

// holderState is what is known of a backup that may hold a case's paths. All but a sure one are searched again at each look.
type holderState int

const (
	sure holderState = iota
	unread
	// keptMarker is a delete marker over a protected version, which counts in its place.
	keptMarker
)

func holderStateOf(f *api.Finding) holderState {
	switch {
	case f.Unreadable != "":
		return unread
	case f.Backup != nil: // see noteKeeper
		return keptMarker
	}
	return sure
}

type trailKey struct {
	reference string
	names     int
	// scope is a hash of its paths and sources, which change when histories meet.
	scope [sha256.Size]byte
	// These change when a backup is parked, and when it has been committed. It is then filed in the past, which the trail has left behind.
	parked, parkedStamp uint64
	// returns changes when a backup comes back, which is filed in the past too.
	returns uint64
}

// follower keeps this node's trails.
type follower struct {
	*service
	trails  *lru.Cache[trailKey, trail]
	returns *atomic.Uint64
}

func (s *service) registerStanding() {
	trails, _ := lru.New[trailKey, trail](maxTrails) // it fails only for a size that is not positive
	f := follower{s, trails, new(atomic.Uint64)}
	standingCall.Handle(s.Server, f.standing)
	s.Log.Watch(rsm.Catalog, func(event []byte) {
		if catalog.MayHaveReturned(event) {
			f.returns.Add(1)
		}
	})
	s.Log.Lead(func(ctx context.Context, _ uint64) {
		trails.Purge()
		<-ctx.Done()
		trails.Purge()
	})
	if self := s.Peers.Self(); self.CellID() == 0 && self.SiteID() == 0 {
		s.Log.Lead(s.followCases)
	}
}

// standing returns this home's share of a case, after one more page at most. It has passed if more would change nothing, or it has new names.
func (f follower) standing(ctx context.Context, _ *vault.Identity, request *StandingRequest) (*Share, error) {
	search := request.Search.CloneVT()
	if search == nil {
		return nil, vault.Errorf(vault.Invalid, "malformed review")
	}
	in, err := f.checkScope(search.Paths, search.Links)
	if err != nil {
		return nil, err
	}
	// A home that has not compared itself with its twin may lack backups.
	if _, err := f.Twin.Today(ctx); err != nil {
		return nil, err
	}
	if err := f.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if stuck, err := f.stuckHolders(ctx, in, search.Sources); err != nil || stuck > 0 {
		return &Share{Due: stuck, Passed: true}, err
	}
	key := trailKey{reference: request.Reference, names: len(search.Links), scope: sha256.Sum256(fmt.Appendf(nil, "%q %q", search.Paths, search.Sources))}
	key.returns = f.returns.Load()
	f.Log.View(func(r rsm.Reader) {
		alone := catalog.GetAloneTotals(r)
		key.parked, key.parkedStamp = alone.Parked, alone.Stamp
	})
	known, _ := f.trails.Get(key)
	next := trail{known.after, map[vault.BackupID]holderState{}}
	var unsure []*catalog.Backup
	f.Log.View(func(r rsm.Reader) {
		for id, how := range known.holders {
			if b := catalog.Successor(r, id); b != nil && b.ID() == id && how == sure {
				next.holders[id] = sure
			} else if b != nil {
				unsure = append(unsure, b)
			}
		}
	})
	share := f.judge(next.holders)
	if share.Passed = share.Due+share.Held > 0 && !request.Whole; share.Passed {
		return share, nil
	}
	search.After = known.after
	fresh, more := f.page(search, func(id vault.BackupID) bool { return id.Home() == f.Peers.Self().SiteID() })
	if more != nil {
		next.after = more
	} else if len(fresh) > 0 {
		next.after = fresh[len(fresh)-1].Position()
	}
	found, links, err := f.holdersAmong(ctx, append(unsure, fresh...), in, search)
	if err != nil {
		return nil, err
	}
	maps.Copy(next.holders, found)
	share = f.judge(next.holders)
	if share.Links = without(links, nil); len(links) == 0 { // else the next look must find them too, unless the case has them by then
		f.trails.Add(key, next)
	}
	share.Passed = more == nil || share.Due+share.Held > 0 && !request.Whole || len(share.Links) > 0
	return share, nil
}

// stuckHolders counts the parked backups that may hold a case's paths, and may never be committed. No lock protects those.
func (s *service) stuckHolders(ctx context.Context, in scope, sources []string) (count uint32, _ error) {
	var parked []*catalog.Backup
	state, release := s.Log.Snapshot()
	for b := range catalog.Parked(state) {
		if b.Stuck() && policy.Matches(sources, b.Source) {
			parked = append(parked, b)
		}
	}
	release()
	for _, b := range parked {
		finding, err := s.examine(ctx, b, in, new(api.SearchRequest))
		if err != nil && vault.Transient(err) {
			return 0, err
		}
		if err != nil || finding != nil && !finding.OnlyLinks {
			count++
		}
	}
	return count, nil
}

func (s *service) holdersAmong(
	ctx context.Context, backups []*catalog.Backup, in scope, search *api.SearchRequest,
) (holders map[vault.BackupID]holderState, links []*api.Link, _ error) {
	findings := make([]*api.Finding, len(backups))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(searchedAtOnce)
	for i := range backups {
		group.Go(guard.Work(func() (err error) {
			findings[i], backups[i], err = s.searchOne(ctx, backups[i], in, search)
			return err
		}))
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	holders = map[vault.BackupID]holderState{}
	for i, finding := range findings {
		if finding != nil && !finding.OnlyLinks {
			holders[backups[i].ID()] = holderStateOf(finding)
		}
		links = append(links, finding.GetLinks()...)
	}
	return holders, links, nil
}

// judge leaves it to the reader to see that the first lock's date has passed.
func (s *service) judge(holders map[vault.BackupID]holderState) *Share {
	state, release := s.Log.Snapshot()
	defer release()
	share, holds, owed := new(Share), catalog.GetHolds(state), s.Twin.OwedLocks(state)
	for id, how := range holders {
		switch b := catalog.GetBackup(state, id); {
		case b == nil || how == keptMarker:
		case s.isHeld(holds.Listing(b).Holds, max(b.Lock.GetUntil(), owed(b))):
			share.add(&Share{Held: 1, Archives: archivesOf(b)})
		case b.Lock != nil || owed(b) != 0:
			share.add(&Share{Locked: 1, FirstLockEnds: max(b.Lock.GetUntil(), owed(b))})
		default:
			share.Due++
		}
	}
	return share
}

func archivesOf(b *catalog.Backup) (names []string) {
	for _, hold := range b.Holds {
		if hold.Archive != "" {
			names = append(names, hold.Archive)
		}
	}
	return names
}

// mayBeArchived reports whether any archive is of some of a case's sources.
func (s *service) mayBeArchived(c *api.Case) (may bool) {
	s.Log.View(func(state rsm.Reader) {
		for r := range records.List(state, record.Archive, nil) {
			for _, value := range r.Values() {
				a := new(api.Archive)
				may = may || a.UnmarshalVT(value) == nil && a.IsLive() && slices.ContainsFunc(a.Sources, func(pattern string) bool {
					return policy.Matches(c.Sources, pattern) || slices.ContainsFunc(c.Sources, func(own string) bool { return vault.SourceMatches(pattern, own) })
				})
			}
		}
	})
	return may
}

// standingOf asks every home about an open case. It returns until when only locks hold that up, and which archives do.
func (s *service) standingOf(ctx context.Context, reference string) (retainedUntil int64, archives []string, _ error) {
	c, err := s.withPaths(ctx, reference)
	if err != nil || c.Closed != 0 || c.NeedsPaths {
		return 0, nil, err
	}
	request := &StandingRequest{Reference: reference, Search: &api.SearchRequest{Paths: c.Paths, Links: c.Links, Sources: c.Sources, Names: true}}
	request.Whole = s.mayBeArchived(c)
	var group errgroup.Group
	var mu sync.Mutex
	all := new(Share)
	for _, cell := range s.Peers.Map().OpenCells() {
		for at := range vault.Site(vault.Sites) {
			group.Go(func() (err error) {
				home, share := s.Peers.Cell(at, cell), new(Share)
				if wire.Down(home) {
					return vault.Errorf(vault.Unavailable, "cell %d does not answer at both sites", cell)
				}
				for !share.Passed {
					if share, err = standingCall.Call(ctx, home, request); err != nil {
						return err
					}
				}
				mu.Lock()
				defer mu.Unlock()
				all.add(share)
				all.Links = append(all.Links, share.Links...)
				return nil
			})
		}
	}
	if err = group.Wait(); err == nil && len(all.Links) > 0 {
		if err = s.learn(ctx, c, all.Links); err == nil {
			return s.standingOf(ctx, reference)
		}
	}
	if all.Due+all.Held == 0 {
		return all.FirstLockEnds, nil, err
	}
	return 0, all.Archives, nil
}

// check corrects c, or marks it as unchecked. It can record a change too, which any later review outranks.
func (s *service) check(ctx context.Context, c *api.Case, record bool) {
	until, archives, err := s.standingOf(ctx, c.Reference)
	c.Archives = archives
	if c.Unchecked = err != nil; c.Unchecked || until == c.RetainedUntil {
		return
	}
	if c.RetainedUntil = until; record {
		_, _ = s.merge(ctx, nil, &api.Case{Reference: c.Reference, Reviewed: c.Reviewed + 1, RetainedUntil: until}) // followCases tries again
	}
}

// listAsOfNow corrects a list's open cases, as far as it can in a moment, and adds the twin's date.
func (s *service) listAsOfNow(ctx context.Context, from *vault.Identity, request *api.CasesRequest) (*api.CasesReply, error) {
	reply, err := s.list(ctx, from, request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(followAtOnce)
	group.Go(func() error {
		reply.TwinToday = s.Twin.OtherDate(ctx)
		return nil
	})
	for _, c := range reply.Cases {
		if c.Closed == 0 {
			group.Go(func() error {
				// An export signs the recorded state, and is asked for after a look at the one case.
				s.check(ctx, c, request.Reference != "")
				return nil
			})
		}
	}
	return reply, group.Wait()
}

// followCases is a leader's job. It keeps the trails short, and records the states for when a site is down. What fails is tried again at the next look.
func (s *service) followCases(ctx context.Context, _ uint64) {
	for pace.Sleep(ctx, followEvery) {
		for request, more := new(api.CasesRequest), true; more; {
			page, _ := s.list(ctx, nil, request)
			for _, c := range page.GetCases() {
				if request.After = c.Reference; c.Closed == 0 {
					s.check(ctx, c, true)
				}
			}
			more = page.GetMore()
		}
	}
}
