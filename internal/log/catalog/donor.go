package catalog

import (
	"cmp"
	"slices"
	"time"
)

// Donor is the last backup of another line, with which a line's first backup has been compared (R30).
type Donor struct {
	*Backup
	// Size counts its files and those of its fuller backups. New is what the first backup has that they all lack.
	Size, New Amount
	// Shared is what no donor has, under this one's paths.
	Shared Amount
	// Named is what is new under this one's names. For all but the first donor, it counts only what no donor has:
	// their lines may have been retired long ago, and the others have judged the change since.
	Named Amount
	// SharedAlone and NamedAlone count what this donor lacks, whatever the others have. They are set if it may be the new line's
	// former self. Another job may have saved an attack without an alarm, as a small share of its own files.
	SharedAlone, NamedAlone Amount
	// Alike says that the new line may be this one's after an edit, by its size or by its paths and filters.
	Alike bool
}

// opinion is what one donor makes of a line's first backup.
type opinion struct {
	Donor
	unusual, doubtful bool
	// limit is the usual change that alarms of the donor's line go by, and named what has been replaced under its names.
	limit shares
	named Amount
}

// opinionOf allows for the ordinary change of so many of the donor's intervals. New filters or paths let files go and others
// come, which looks like replacing. So an alarm needs new contents under the donor's own names, and the totals alone raise a doubt.
func (d Donor) opinionOf(b *Backup, turns uint32) opinion {
	replaced, common := replacedOf(d.Size, b.size(), d.New), d.Size.atMost(b.size())
	o := opinion{Donor: d, named: replaced.atMost(d.Named)}
	o.limit = d.usualBefore(changeOf(replaced, d.Size)).heldTo(d.heldAt(b.Created))
	o.unusual = changeOf(o.named, common).exceeds(o.limit.scaled(d.Size, common), turns)
	o.doubtful = !o.unusual && d.Alike && changeOf(replaced.atMost(d.Shared), d.Size).exceeds(o.limit, turns)
	return o
}

// judgeByDonors takes the worst opinion, and among equal ones the first. That donor is the cut, and hands on its usual change.
func (c Comparison) judgeByDonors(v *verdict, b *Backup) {
	worst := c.Donors[0].opinionOf(b, 1)
	for _, d := range c.Donors[1:] {
		turns := min(max((b.Created-d.Created)/d.interval(), 1), wholeShare)
		o := d.opinionOf(b, uint32(turns))
		o.doubtful = o.doubtful || !o.unusual && c.doubtsAlone(d, b, uint32(turns))
		if !worst.unusual && (o.unusual || o.doubtful && !worst.doubtful) {
			worst = o
		}
	}
	v.churn.Unusual, v.doubtful, v.cut = worst.unusual, v.doubtful || worst.doubtful, worst.Created

	own := worst.limit.scaled(worst.Size, b.size()).atMost(worst.mostToLend(worst.limit))
	if !worst.unusual {
		own = own.atLeast(changeOf(worst.named, b.size()).shares)
	}
	v.churn.UsualBytes, v.churn.UsualFiles = own.bytes, own.files
	if c.Place != nil {
		v.churn.DonorInterval = worst.interval()
	}
}

// doubtsAlone reports whether a donor would have marked the new backup, had no other line run. Its own may just be retired,
// so that is only a doubt. An alarm that came since covers it already.
func (c Comparison) doubtsAlone(d Donor, b *Backup, turns uint32) bool {
	if !slices.ContainsFunc(c.Donors, d.mayBeHiddenBy) ||
		slices.ContainsFunc(c.Donors, func(other Donor) bool { return other.Churn.GetAlarmed() > d.Created }) {
		return false
	}
	d.Shared, d.Named = d.SharedAlone, d.NamedAlone
	o := d.opinionOf(b, turns)
	return o.unusual || o.doubtful
}

// mayBeHiddenBy reports whether another donor may have saved since, without an alarm, what this one's line would have marked.
// A line that has taken over from it, at much the same size, has judged that change as strictly.
func (d Donor) mayBeHiddenBy(other Donor) bool {
	isLarger := 9*other.Size.Files > 10*d.Size.Files || 9*other.Size.Bytes > 10*d.Size.Bytes
	return other.Created > d.Created && (isLarger || other.Place.GetBegan() <= d.Created)
}

// FirstDonor returns Last as a donor, without the counts by path and by name.
func (c Comparison) FirstDonor() Donor {
	d := Donor{Backup: c.Last, Size: c.earlierSize(), New: c.New, Alike: true}
	if len(c.Fuller) > 0 {
		d.New = c.Unseen
	}
	return d
}

// AsDonor returns a backup as a further donor, without any counts.
func (b *Backup) AsDonor() Donor { return Donor{Backup: b, Size: b.size()} }

// interval returns how long the backup came after its line's last. It is at least an hour, and a day if the record does not say.
func (b *Backup) interval() int64 {
	if b.Place.GetPrevious() == 0 {
		return cmp.Or(b.Churn.GetDonorInterval(), dayMillis)
	}
	return max(b.Created-b.Place.Previous, time.Hour.Milliseconds())
}
