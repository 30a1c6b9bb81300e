package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

const (
	policyPrefix = "policy-"
	policyKeeps  = 4 * time.Second
)

// governs says whether the run's policy covers a source. There is none if it would take effect too late.
func (r *run) governs(source string) bool {
	return time.Duration(r.cluster.Config.Map.Settings.PolicyDelay) <= time.Minute && strings.HasPrefix(source, r.sourcesOf(policyPrefix))
}

// setPolicy keeps every backup of some sources for a few seconds, and locks each day's first.
func (r *run) setPolicy(ctx context.Context) error {
	sources := r.sourcesOf(policyPrefix)
	if !r.governs(sources) {
		return nil
	}
	rules := &client.PolicyRules{
		Sources: []string{sources + "*"}, Zone: "UTC", Within: int64(policyKeeps),
		Tiers: []*client.PolicyTier{{Keep: 30, LockYears: 7}, {}, {}, {}},
	}
	return r.demand(ctx, "a policy is set", func(ctx context.Context) error {
		seen, err := r.admin.Policies(ctx)
		if err == nil {
			_, err = r.admin.SetPolicy(ctx, seen, r.sourcesOf("thinning"), rules)
		}
		return err
	})
}

// backUpUnderPolicy makes a backup that never shrinks, and now and then asks to erase the source's first.
func (w *worker) backUpUnderPolicy(ctx context.Context) error {
	w.prefix = policyPrefix
	if !w.governs(w.nextSource()) {
		return nil
	}
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 2<<10))
	e := w.pad("stamp")
	e.Policy = policyKeeps
	err := w.backUp(ctx, w.user(), e, client.FromFS(w.files))
	if rows, _ := w.list(ctx, w.user(), w.source); len(rows) > 0 && rows[0].LockedUntil > 0 {
		w.change(ctx, w.user(), &Event{Verb: verbErase, ID: rows[0].ID})
	}
	return err
}

// policyApplied says what the policy has yet to do to one source's backups.
func policyApplied(rows []Listed, due time.Time) error {
	if len(rows) > 0 && rows[0].LockedUntil == 0 {
		return fmt.Errorf("the policy has not locked %+v", rows[0])
	}
	for _, row := range rows[:max(0, len(rows)-1)] {
		if !row.held() && max(row.Created+policyKeeps.Milliseconds(), row.LockedUntil) < due.UnixMilli() {
			return fmt.Errorf("the policy has not expired %+v", row)
		}
	}
	return nil
}

// earliestExpiry is when a backup's retention can end. A copy has its original's. The policy spares
// a source's first backup and its newest.
func (c *checker) earliestExpiry(l *life) time.Duration {
	b := l.first().backup
	if b.Keep > 0 && !b.Held {
		return b.Start + b.Keep
	}
	earlier, later := false, never
	for _, other := range c.bySource[b.Source] {
		if o := other.backup; b.Policy > 0 && o != b && o.mayAct() {
			earlier = earlier || o.Start < b.End || b.Answer != done
			if o.End > b.Start || o.Answer != done {
				later = min(later, o.Start)
			}
		}
	}
	if !earlier {
		return never
	}
	return max(b.Start+b.Policy, later)
}

// showsPolicyLock says whether the home lists a lock that no client has asked for.
func (l *life) showsPolicyLock(e *Event, row Listed) bool {
	return l.backup.Policy > 0 && row.LockedUntil > 0 && e.Site == l.home &&
		!slices.ContainsFunc(l.events, func(asked *Event) bool { return asked.Verb == verbLock && asked.Start < e.End })
}
