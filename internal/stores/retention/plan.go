package retention

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// policyBy stands for the requester in the audit trail.
	policyBy = "policy"
	// replanEvery is how often a source that has not changed is planned again: a hold may have gone.
	replanEvery = time.Hour
	// sourcesPerPage bounds the sources planned from one snapshot.
	sourcesPerPage = 512
)

// order is what the policies want done to one backup. Either period may be nil.
type order struct {
	backup    *catalog.Backup
	lock, age *catalog.Period
}

// plan returns what the policies want of a source's backups that is not so already.
func plan(r rsm.Reader, planner *policy.Planner, source string) (orders []order) {
	var (
		backups []*catalog.Backup
		facts   []policy.Backup
	)
	for _, id := range slices.Collect(catalog.Listed(r, source, nil)) {
		b := catalog.GetBackup(r, id)
		backups, facts = append(backups, b), append(facts, policy.Backup{
			Created: time.UnixMilli(b.Created), Incomplete: b.Incomplete, Shrunk: b.ShrunkFrom != nil, OwnRetention: b.Keep != nil,
			// Beside its original, a redacted copy that an earlier release left would look like a spare.
			Unsound: b.Damaged || b.Unconfirmed || b.Original(r) != nil,
		})
	}
	now := catalog.Now(r)
	for i, fate := range planner.Plan(source, facts) {
		o := order{backup: backups[i]}
		for _, tier := range fate.Locks {
			// The lock counts from the commit, so only the rest of its countdown is asked for.
			lock := catalog.NewPeriod(o.backup.Created, lockOf(tier))
			lock.Length -= int64(catalog.Since(r, now, o.backup.Made))
			if lock.Length > 0 && lock.Until > max(o.backup.Lock.GetUntil(), o.lock.GetUntil()) {
				o.lock = lock
			}
		}
		if fate.Expire {
			o.age = catalog.NewPeriod(o.backup.Created, &api.Span{Nanos: int64(fate.Age)})
		}
		if o.lock != nil || o.age != nil {
			orders = append(orders, o)
		}
	}
	return orders
}

func (s *Service) servePreview(ctx context.Context, _ *vault.Identity, request *api.PreviewRequest) (*api.PreviewReply, error) {
	if len(request.Rules) > policy.MaxPolicies {
		return nil, vault.Errorf(vault.Invalid, "there can be at most %d policies", policy.MaxPolicies)
	}
	for _, rules := range request.Rules {
		if err := s.checkRules(rules); err != nil {
			return nil, err
		}
	}
	planner, err := policy.NewPlanner(request.Rules)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	reply := new(api.PreviewReply)
	for _, head := range catalog.Heads(state, request.After, sourcesPerPage) {
		if reply.Next = head.Source; !planner.Covers(head.Source) {
			continue
		}
		for _, o := range plan(state, planner, head.Source) {
			reply.Effects = append(reply.Effects, &api.Effect{Backup: o.backup.Listing(), Expires: o.age.GetUntil(), LockedUntil: o.lock.GetUntil()})
		}
		if len(reply.Effects) >= api.MaxListPage {
			break
		}
	}
	return reply, nil
}

// planned remembers which sources need no new plan, so that a pass reads little more than their heads.
type planned struct {
	revision uint64
	sources  map[string]plannedSource
}

type plannedSource struct {
	head  []byte
	until time.Time
}

// applyPolicies locks and expires this home's backups as the policies in force say (R17).
func (s *Service) applyPolicies(ctx context.Context, memory *planned) error {
	set := s.policies()
	if len(set.InForce()) == 0 {
		return nil
	}
	planner, err := policy.NewPlanner(set.InForce())
	if err != nil {
		return err
	}
	if memory.sources == nil || memory.revision != set.Revision {
		*memory = planned{revision: set.Revision, sources: map[string]plannedSource{}}
	}
	for after := ""; s.policies().GetRevision() == set.Revision; {
		state, release := s.config.Log.Snapshot()
		heads := catalog.Heads(state, after, sourcesPerPage)
		var orders []order
		fresh := map[string]plannedSource{}
		for _, head := range heads {
			known := memory.sources[head.Source]
			if after = head.Source; !planner.Covers(after) || bytes.Equal(known.head, head.Position) && time.Now().Before(known.until) {
				continue
			}
			if catalog.Newest(state, after).Unconfirmed {
				continue // its head will not move when it is confirmed, so it must not be remembered
			}
			fresh[after] = plannedSource{head: head.Position, until: time.Now().Add(replanEvery)}
			orders = append(orders, slices.DeleteFunc(plan(state, planner, after), func(o order) bool { return o.backup.ID().Home() != s.site })...)
		}
		release()
		if err := s.carryOut(ctx, orders, fresh); err != nil || len(heads) == 0 {
			return err
		}
		for source, entry := range fresh {
			memory.sources[source] = entry
		}
	}
	return nil
}

// carryOut does the orders that are due, and brings forward the next plan of each source that has others.
func (s *Service) carryOut(ctx context.Context, orders []order, sources map[string]plannedSource) error {
	if len(orders) == 0 {
		return nil
	}
	dated, err := s.config.Catalog.ReadClocks(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex // guards sources
	return rsm.InParallel(ctx, site.CallTimeout, orders, func(ctx context.Context, o order) error {
		// A lock comes first: the backup's expiry is judged again at the next plan.
		in := dated.CloneVT()
		if in.By = policyBy; o.lock != nil {
			in.Action, in.Lock = catalog.Action_LOCK, o.lock
		} else {
			in.Action, in.Age = catalog.Action_EXPIRE, o.age
		}
		refusal, err := s.config.Catalog.Drive(ctx, o.backup.ID(), in)
		if refusal != nil && o.age != nil && len(o.backup.Holds) == 0 {
			mu.Lock()
			defer mu.Unlock()
			dateLeft := max(o.age.Until, o.backup.Lock.GetUntil()) - slices.Min(in.Passed)
			wait := max(time.Duration(refusal.Wait), time.Duration(min(dateLeft, replanEvery.Milliseconds()))*time.Millisecond)
			if entry := sources[o.backup.Source]; time.Until(entry.until) > wait {
				sources[o.backup.Source] = plannedSource{head: entry.head, until: time.Now().Add(wait)}
			}
		}
		return err
	})
}
