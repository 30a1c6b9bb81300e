package catalog

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// ByPolicy stands for the requester of a policy's lock or expiry in the audit trail.
const ByPolicy = "policy"

// Order is what the policies want done to one backup. Either period may be nil.
type Order struct {
	Backup *Backup
	// Lock is one that the backup lacks, and Age how old it must be to expire.
	Lock, Age *Period
	// Spared means that a waiting change will lock it, so it must not expire, even by its own retention.
	Spared bool
	// Witnesses are the later backups that let it expire. If Unproven is set, they must first be compared with it.
	Witnesses []*Backup
	Unproven  bool
}

// Intent returns the order's next step, given an intent that has only dates and a requester.
// A lock comes first: the backup's expiry is judged again at the next plan.
func (o Order) Intent(dated *Intent) *Intent {
	in := dated.CloneVT()
	if o.Lock != nil {
		in.Action, in.Lock, in.By = Action_LOCK, o.Lock, ByPolicy
	} else {
		in.Action, in.Age = Action_EXPIRE, o.Age
	}
	return in
}

// ReplanEvery is how often a source that has not changed is planned again: a hold may have gone.
const ReplanEvery = time.Hour

// Orders returns what the policies want of a source's backups that is not so already (R17). They are unsettled if that
// may change within ReplanEvery, with no new backup: if one is unconfirmed, or may go and leave its lock to another.
func Orders(r rsm.Reader, planner *policy.Planner, source string) (orders []Order, unsettled bool) {
	backups, facts := factsOf(r, source)
	fates := planner.Plan(source, facts)
	heirs, now := sync.OnceValue(func() []time.Duration { return planner.HeirsFor(source, facts) }), Now(r)
	for i, b := range backups {
		unsettled = unsettled || b.Unconfirmed || len(fates[i].Locks) > 0 && b.Lock.left(r, now) < ReplanEvery && heirs()[i] > 0
	}
	return ordersFor(backups, facts, fates), unsettled
}

// Foresee is Orders for rules that will act after a wait. It has the locks that will pass from one backup to another too.
// It also counts the backups that stay only for want of a witness.
func Foresee(r rsm.Reader, planner *policy.Planner, source string, wait time.Duration) (_ []Order, unwitnessed int) {
	backups, facts := factsOf(r, source)
	holds, now := GetHolds(r), Now(r)
	for i, b := range backups {
		if facts[i].Stays = max(b.Lock.left(r, now), b.Keep.left(r, now)); len(holds.Of(b)) > 0 {
			facts[i].Stays = policy.Forever
		}
	}
	fates := planner.Foresee(source, facts, wait)
	for _, fate := range fates {
		if fate.Unwitnessed {
			unwitnessed++
		}
	}
	return ordersFor(backups, facts, fates), unwitnessed
}

// Unthinned is policy.Unthinned for a source's backups.
func Unthinned(r rsm.Reader, source string) (alone, unidentified int) {
	_, facts := factsOf(r, source)
	return policy.Unthinned(facts)
}

func factsOf(r rsm.Reader, source string) (backups []*Backup, facts []policy.Backup) {
	if isBucket(r, source) { // no policy applies to an object, and there may be millions
		return nil, nil
	}
	now, losses := Now(r), packdir.ListedLosses(r) > 0
	for _, id := range slices.Collect(Listed(r, source, nil)) {
		b := GetBackup(r, id)
		if b.Object != nil {
			continue
		}
		fact := b.facts(r)
		fact.Counted = b.age(r, now)
		b.addEvidence(r, &fact)
		if b.Unconfirmed && GetIntent(r, id).GetCopy() != nil { // it or its copy will stay, so it keeps its place in its period
			fact.Unsound = b.Damaged || b.Original(r) != nil
		}
		// A check may not have marked it as damaged yet.
		fact.Unsound = fact.Unsound || losses && packdir.ReachesLoss(r, b.EncodedRefs(r)...)
		backups, facts = append(backups, b), append(facts, fact)
	}
	markSuspects(r, backups, facts)
	return backups, facts
}

func ordersFor(backups []*Backup, facts []policy.Backup, fates []policy.Fate) (orders []Order) {
	evidence := sync.OnceValue(func() policy.Evidence { return policy.EvidenceOf(facts) })
	for i, fate := range fates {
		b, counted := backups[i], facts[i].Counted
		o := Order{Backup: b, Lock: b.lacks(fate.Locks, counted), Spared: b.lacks(fate.ComingLocks, counted) != nil}
		if fate.Expire && !o.Spared {
			o.Age = NewPeriod(b.Created, &api.Span{Nanos: int64(fate.Age)})
			o.setWitnesses(backups, evidence().For(i))
		}
		if !b.Unconfirmed && (o.Lock != nil || o.Age != nil || o.Spared) {
			orders = append(orders, o)
		}
	}
	return orders
}

// facts leaves out what addEvidence adds. The log judges expiries of earlier releases by it, and must replay them as it did.
func (b *Backup) facts(r rsm.Reader) policy.Backup {
	return policy.Backup{
		Created: time.UnixMilli(b.Created), Incomplete: b.Incomplete, Shrunk: b.ShrunkFrom != nil,
		Unusual: b.Churn.GetUnusual(), Alarmed: dateIfAny(b.Churn.GetAlarmed()),
		OwnRetention: b.ownRetention() || b.Independent, Series: cmp.Or(b.Series, b.ReadSeries), SeriesWasRead: b.ReadSeries != 0,
		Unparked: dateIfAny(b.Unparked), Imported: dateIfAny(b.Imported),
		Strand: b.Strand, Site: b.ID().Home(), Leeway: time.Duration(b.Placing.GetLeeway()) * time.Millisecond,
		Omits: append(b.Omits(), b.ReadFilters...), OmitsUnknown: !b.Tracked && !b.Identified,
		Lacks: b.Lacks, ReplacedSince: dateIfAny(b.Churn.ReplacedSince()),
		SeriesRest: b.SeriesRest, Unidentified: b.awaitsIdentity(), Stream: len(b.NameHash) > 0, NamedDay: b.NamedDay, Filters: b.Filters,
		Doubtful: b.Doubtful, Cut: dateIfAny(b.Place.GetComparedWith()), Previous: dateIfAny(b.Place.GetPrevious()),
		// Beside its original, a redacted copy that an earlier release left would look like a spare.
		Unsound: b.Damaged || b.Unconfirmed || b.Original(r) != nil,
	}
}

func dateIfAny(date int64) time.Time {
	if date == 0 {
		return time.Time{}
	}
	return time.UnixMilli(date)
}

// LockOf returns how long a tier locks its backups for.
func LockOf(tier *policy.Tier) *api.Span {
	return &api.Span{Years: tier.GetLockYears(), Nanos: tier.GetLockNanos()}
}

// lacks returns the longest of the tiers' locks, if that is still running and ends after the backup's own, by date or by countdown.
func (b *Backup) lacks(tiers []*policy.Tier, counted time.Duration) (longest *Period) {
	for _, tier := range tiers {
		// The lock counts from the commit, so only the rest of its countdown is asked for.
		lock := NewPeriod(b.Created, LockOf(tier))
		if lock.Until < b.Lock.GetUntil() && b.Lock.lasts(b.Made)+int64(b.ageAtImport()) < lock.Length {
			lock.Until = b.Lock.Until + 1 // its own was dated by fast clocks, and only a later date counts as a change
		}
		if lock.Length -= int64(counted); lock.Length > 0 && lock.Until > b.Lock.GetUntil() && lock.Length > longest.GetLength() {
			longest = lock
		}
	}
	return longest
}

// superseded reports whether a later backup can stand in for b. The one that the plan relied on may have gone since.
func superseded(r rsm.Reader, b *Backup) bool {
	earlier := b.facts(r)
	for b = b.next(r); b != nil; b = b.next(r) {
		if later := b.facts(r); later.Continues(earlier) && later.Supersedes(earlier) {
			return true
		}
	}
	return false
}

// next returns the source's backup after b, or nil.
func (b *Backup) next(r rsm.Reader) *Backup {
	var id *vault.BackupID
	for first := range Listed(r, b.Source, b.Position()) {
		id = &first
		break
	}
	if id == nil {
		return nil
	}
	return GetBackup(r, *id)
}
