package catalog

import (
	"bytes"
	"math/bits"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A backup's order is its date in microseconds, unless the cell has used a higher one. A clock that was once fast leaves
// the cell's orders ahead of the date, and while the sites are apart each counts on by itself. So a parked backup's
// order holds only among those of its own site, and it gets its lasting one when it is committed:
//
//   - It goes after all that its site had when it was parked, and before all that its site has made since.
//   - From level 5 on, it goes before those that both sites have logged since: see order_by_log.go.
//   - Dates order it among the rest of the other site's, and among its own site's that old disks had forgotten.
//     Both sites may be committing at once, so both turn dates into orders alike.
//   - Its Placing says how wrong those dates may be, and policies keep what either order would.

const (
	// dateSlack covers the drift between a clock and the run time, in milliseconds.
	dateSlack = 5000
	// aheadSpan is how many orders stand for all the dates that a cell's orders have passed.
	aheadSpan = 1 << 20
	// While the orders are ahead, a commit leaves leastRoom of them free after its source's last backup, and one more
	// for each roomEvery since that. The other site may have parked backups that belong in between.
	leastRoom, roomEvery = 1000, 100 * time.Millisecond
	// An outage in which anything is parked stops commits for leastCut. A site that was down has only dates to tell that by.
	leastCut = 2 * time.Second
	// A parked backup that is within tieMillis of the next may get the same order. It then takes one that is tieRoom lower.
	tieMillis, tieRoom = 100, 8
	// mostLeeway keeps a leeway within a time.Duration, in milliseconds.
	mostLeeway = int64(100 * wildJump / time.Millisecond)
)

func orderAt(date int64) uint64 { return uint64(max(date, 0)) * 1000 }

// firstOrder names a backup among its source's, through its commit and any redaction.
func (b *Backup) firstOrder() uint64 {
	if b.Placing != nil {
		return b.Placing.ParkedOrder
	}
	return b.Order
}

// nextOrder returns the order of a backup that is being committed or parked.
func (m *machine) nextOrder(c *Commit) uint64 {
	b := c.Backup
	order := max(orderAt(b.Created), m.meta.order+1)
	switch {
	case b.Imported != 0:
		return b.Order
	case b.Parking != nil:
		if totals := GetAloneTotals(m); totals.Parked > 0 {
			return max(order, totals.LastOrder+1)
		}
	case c.isStrict() && order > orderAt(b.Created)+aheadSpan:
		if m.mayFollowACut(b) {
			order += aheadSpan
		}
		if last := Newest(m, b.Source); last != nil && b.Object == nil {
			return max(order, last.Order+leastRoom+uint64(Since(m, m.meta.now(), last.Made)/roomEvery))
		}
	}
	return order
}

// mayFollowACut reports whether a commit may be the cell's first since backups were parked, so that it must leave
// them their orders. That holds at most once in leastCut, so the date still catches up.
func (m *machine) mayFollowACut(b *Backup) bool {
	for id := range Listed(m, "", number(m.meta.order)) {
		last := liveBackup(m, id)
		return last.Placing != nil || max(b.Created-last.Created, last.Created-b.Created) >= leastCut.Milliseconds()
	}
	return true
}

// noteOrders is for a backup that is being parked. A tracked one leaves the cell's orders as they are.
func (m *machine) noteOrders(b *Backup) {
	if !b.Tracked {
		m.meta.order = b.Order
		return
	}
	b.Parking.CellOrder, b.Parking.SourceOrder = m.meta.order, numberIn(headOf(m, b.Source))
	m.changeTotals(func(t *AloneTotals) { t.LastOrder = b.Order })
}

// cameAfter reports whether b, which this site has parked, is newer than another backup of its source.
// Where neither site knew of the other's, it goes by a date for b and by how far the sites' clocks are apart.
func (b *Backup) cameAfter(other *Backup, date, apart int64) bool {
	sameSite := other.ID().Home() == b.ID().Home()
	switch {
	case sameSite && (other.Parking != nil || other.Placing != nil && other.Order > b.Parking.SourceOrder):
		return other.firstOrder() < b.Order
	case b.siteHad(other):
		return true
	case other.Placing != nil:
		return other.Placing.Date < date
	case other.Unparked != 0:
		return other.Created < date
	case sameSite && !other.Adopted():
		return false
	default: // it needed both sites, so it is older only if its commit was in doubt throughout, or this site had forgotten it
		return other.Created+max(other.Timing.GetDatedEarly(), apart) < date
	}
}

// siteHad reports whether a committed backup was at this site when b was parked.
func (b *Backup) siteHad(other *Backup) bool {
	if b.Tracked {
		return other.Order <= b.Parking.SourceOrder
	}
	return other.RootIndex < b.RootIndex || other.Made.GetTicks() < b.Made.GetTicks() || bytes.Equal(other.Id, b.Parking.Follows)
}

// Dates is what the two sites' clocks say, in milliseconds.
type Dates struct {
	// Agreed is their AgreedDate, which is Behind the later site's by so much. The sites' own dates are Apart by so much.
	Agreed, Behind, Apart int64
}

// For returns the date at which a parked backup is committed. Where the sites are far apart, the earlier dates things
// (R13), but one site's word moves no backup back. The later counts if both the backup's date and its client's side with it.
func (d Dates) For(r rsm.Reader, b *Backup) int64 {
	if min(b.Created, b.ID().AskedAt())+Since(r, Now(r), b.Made).Milliseconds() > d.Agreed+d.Behind/2 {
		return d.Agreed + d.Behind
	}
	return d.Agreed
}

// place gives a parked backup its lasting date and order.
func (m *machine) place(b *Backup, today int64, clocks *Clocks) {
	p := &Placing{ParkedOrder: b.Order, Date: b.Created, Leeway: max(clocks.MaxSkew+clocks.Apart, 1)}
	if latest := today - Since(m, m.meta.now(), b.Made).Milliseconds(); b.Created > latest+dateSlack {
		// Its clocks were fast. It is placed as early as the run time allows, so that it passes no newer backup.
		p.Date = today - (time.Duration(m.meta.now().RunTime-b.Made.GetRunTime()) + MaxTick).Milliseconds()
		p.Leeway += b.Created - p.Date
		b.Created = latest
		p.Date = b.clientsDateWithin(p.Date, latest+dateSlack, p.Date)
	} else if earlier := b.Created - clocks.Apart; clocks.Apart > 2*dateSlack { // the sites still disagree
		p.Date = b.clientsDateWithin(earlier-dateSlack, b.Created+clocks.Apart+dateSlack, p.Date)
	}
	wanted := b.Order
	if wanted > orderAt(p.Date)+aheadSpan || wanted < orderAt(p.Date) {
		wanted = orderAfter(b.Parking.CellOrder, p.Date)
	}
	if clocks.ByLog {
		wanted = m.belowLaterCommits(b.Parking.CellOrder, wanted, p.Date)
	}
	before, after := m.neighbours(b, wanted, func(other *Backup) bool {
		return b.cameAfter(other, p.Date, clocks.Apart) && (!clocks.ByLog || !b.wasLoggedBefore(other))
	})
	// If it is dated before a backup that it followed, one of the two had wrong clocks.
	p.Leeway = min(p.Leeway+max(before.GetCreated()-b.Created, 0), mostLeeway)
	if after != nil && wanted >= after.Order {
		isTie := after.Placing != nil && after.Placing.Date-p.Date < tieMillis
		wanted = before.GetOrder() + (after.Order-before.GetOrder())/64 // most that are still to come belong after it
		// The other site may be placing earlier ones just now.
		if isTie {
			wanted = max(wanted, after.Order-tieRoom)
		}
	}
	b.Placing, b.Order = p, max(wanted, before.GetOrder()+1)
}

// clientsDateWithin returns when b was made by its client's clock, if that lies between two dates, and otherwise a third.
// The source has one clock for the backups that it parks at either site. It decides only what the servers' clocks leave open.
func (b *Backup) clientsDateWithin(earliest, latest, otherwise int64) int64 {
	if date := b.ID().AskedAt() + b.Timing.GetTook(); earliest <= date && date <= latest {
		return date
	}
	return otherwise
}

// neighbours returns the backups between which a parked one belongs. Either may be nil. It searches from an order near them.
func (m *machine) neighbours(b *Backup, near uint64, isOlder func(*Backup) bool) (before, after *Backup) {
	near = max(near, b.Parking.SourceOrder+1)
	if len(b.Parking.Follows) == idSize {
		near = max(near, Successor(m, vault.BackupID(b.Parking.Follows)).GetOrder()+1)
	}
	for id := range Listed(m, b.Source, number(near)) {
		if after = liveBackup(m, id); !isOlder(after) {
			break
		}
		before, after = after, nil
	}
	if before != nil {
		return before, after
	}
	for other := range backward(m, sourceTable.key().name(b.Source), number(near)) {
		if isOlder(other) {
			return other, after
		}
		after = other
	}
	return nil, after
}

// orderAfter returns an order above a cell's that rises with the date, even with one that the cell's orders have passed.
func orderAfter(cell uint64, date int64) uint64 {
	if orderAt(date) > cell+aheadSpan {
		return orderAt(date)
	}
	// The lag is scaled as a logarithm is, in whole numbers: a step is a part in 16,384 of it.
	const steps = aheadSpan / 64
	lag := cell + aheadSpan - orderAt(date)
	shift := max(bits.Len64(lag)-bits.Len64(steps), 0)
	return cell + aheadSpan - uint64(shift)*steps - lag>>shift
}
