package report

import (
	"context"
	"iter"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// countdownSlack is by how much a countdown may outlast a date to come before that date is no longer the one to show.
const countdownSlack = time.Hour

// Backup is a listing with its lock as an erasure would judge it.
type Backup struct {
	*client.Listing
	// LockEnds is zero unless a lock is in force. It is LockedUntil, or later if the countdown is behind.
	LockEnds time.Time
}

// EachBackup visits a source's saved backups, or with no source all, oldest first, and then the parked ones. now is by the cluster's clocks.
// Each has the holds of both sites, but for any site of which unheard tells.
func EachBackup(ctx context.Context, cluster Cluster, source string, now time.Time, visit func(Backup)) (unheard []string, _ error) {
	return eachBackup(ctx, cluster, source, now, nil, visit)
}

// abridger is a Cluster that can leave old backups out.
type abridger interface {
	ListAbridged(context.Context, client.Abridgement) iter.Seq2[*client.Listing, error]
}

var _ abridger = (*client.Client)(nil)

// eachBackup is EachBackup, which with an abridgement may leave some out.
func eachBackup(ctx context.Context, cluster Cluster, source string, now time.Time, short *client.Abridgement, visit func(Backup)) (unheard []string, _ error) {
	unshared, err := cluster.Unshared(ctx, source)
	if err != nil {
		return nil, err
	}
	var listings iter.Seq2[*client.Listing, error]
	if from, can := cluster.(abridger); can && short != nil && len(unshared.Holds) == 0 { // those holds may be on any backup
		listings = from.ListAbridged(ctx, *short)
	} else {
		listings = cluster.List(ctx, source)
	}
	stillParked := map[client.BackupID]bool{}
	for _, l := range unshared.Parked {
		stillParked[l.ID] = true
	}
	err = eachSaved(ctx, cluster, listings, now, func(b Backup) {
		delete(stillParked, b.ID)
		b.Holds = unshared.HoldsOn(b.Listing)
		visit(b)
	})
	if err != nil {
		return nil, err
	}
	for _, l := range unshared.Parked {
		if stillParked[l.ID] {
			visit(Backup{Listing: l})
		}
	}
	return unshared.Unheard, nil
}

func eachSaved(ctx context.Context, cluster Cluster, listings iter.Seq2[*client.Listing, error], now time.Time, visit func(Backup)) error {
	var waiting []*client.Listing
	flush := func() error {
		var locked []client.BackupID
		for _, l := range waiting {
			if !l.LockedUntil.IsZero() {
				locked = append(locked, l.ID)
			}
		}
		left, err := cluster.LocksLeft(ctx, locked)
		if err != nil {
			return err
		}
		for _, l := range waiting {
			visit(Backup{l, lockEnds(l.LockedUntil, left[l.ID], now)})
		}
		waiting = waiting[:0]
		return nil
	}
	for listing, err := range listings {
		if waiting = append(waiting, listing); err == nil && len(waiting) == api.MaxLocksAtOnce {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

func lockEnds(date time.Time, left time.Duration, now time.Time) time.Time {
	switch {
	case date.After(now) && now.Add(left).Sub(date) < countdownSlack:
		return date
	case left > 0:
		return now.Add(left).UTC()
	}
	return time.Time{}
}
