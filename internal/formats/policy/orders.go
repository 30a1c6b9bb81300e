package policy

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// While the sites are apart, only dates say which of two backups came first, and dates may be wrong. So the rules
// also keep what they would if either site's parked backups had each come as late as it may have, or as early.

// spareOtherOrders adds no lock, since a lock cannot be undone.
func (p *Planner) spareOtherOrders(source string, backups []Backup, fates []Fate) {
	if !slices.ContainsFunc(backups, func(b Backup) bool { return !b.Unparked.IsZero() }) {
		return
	}
	for _, order := range [][]int{
		withParkedLast(backups, 0), withParkedLast(backups, 1), withParkedFirst(backups, 0), withParkedFirst(backups, 1), byDate(backups),
	} {
		if slices.IsSorted(order) {
			continue
		}
		for i, other := range p.planInOrder(source, pick(backups, order)) {
			fates[order[i]].spare(other)
		}
	}
}

// withParkedLast returns the backups' places in such an order. Those that the site parked keep their order, and so do the rest.
func withParkedLast(backups []Backup, site vault.Site) (order []int) {
	var parked, rest []int
	for i, b := range slices.Backward(backups) {
		if b.Site == site && !b.Unparked.IsZero() {
			parked = append(parked, i)
		} else {
			rest = append(rest, i)
		}
	}
	for len(parked) > 0 && len(rest) > 0 {
		if parked[0] > rest[0] || backups[parked[0]].mayFollow(backups[rest[0]]) {
			order, parked = append(order, parked[0]), parked[1:]
		} else {
			order, rest = append(order, rest[0]), rest[1:]
		}
	}
	order = slices.Concat(order, parked, rest)
	slices.Reverse(order)
	return order
}

// mayFollow reports whether b, which was parked, may be newer than a backup that is listed after it.
func (b Backup) mayFollow(other Backup) bool {
	if other.Unparked.IsZero() {
		return b.Created.After(other.Created)
	}
	if b.Site != other.Site && b.Unparked.After(other.Created) { // both were parked at once, so no log orders them
		return true
	}
	return !b.Created.Add(max(b.Leeway, other.Leeway)).Before(other.Created)
}

// withParkedFirst is withParkedLast for the other extreme.
func withParkedFirst(backups []Backup, site vault.Site) (order []int) {
	for i, b := range backups {
		at := len(order)
		for b.Site == site && at > 0 && !b.surelyFollows(backups[order[at-1]]) {
			at--
		}
		order = slices.Insert(order, at, i)
	}
	return order
}

// surelyFollows reports whether b is newer than a backup that is listed before it. Only dates may have put a parked backup
// after one that its site had not parked too. Those count if the servers' differ by more than their leeway, and the client's agree.
func (b Backup) surelyFollows(other Backup) bool {
	if b.Unparked.IsZero() || !other.Unparked.IsZero() && other.Site == b.Site {
		return true
	}
	clientAgrees := !other.Imported.IsZero() || !b.Asked.Before(other.Asked)
	return clientAgrees && other.Created.Add(max(b.Leeway, other.Leeway)).Before(b.Created)
}

// byDate returns the backups' places in the order of their dates, or nil unless some backup was parked and has no leeway.
// Release 0.6.0 committed those, and may have filed them anywhere.
func byDate(backups []Backup) (order []int) {
	if !slices.ContainsFunc(backups, func(b Backup) bool { return !b.Unparked.IsZero() && b.Leeway == 0 }) {
		return nil
	}
	for i := range backups {
		order = append(order, i)
	}
	slices.SortStableFunc(order, func(a, b int) int { return backups[a].Created.Compare(backups[b].Created) })
	return order
}
