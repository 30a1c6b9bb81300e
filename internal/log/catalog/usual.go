package catalog

import (
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup is unusual if it replaces far more of its line's last one than the line usually does (R30).
// Only replacing counts: ransomware takes the old contents away, and a patch or an import mostly adds.
// journal/ransomware.md has the figures behind these numbers. Shares are in thousandths.
const (
	wholeShare = 1000
	// firstShare is what a line is taken to replace until it has shown its usual change.
	firstShare = 200
	// A share is unusual if it is at least leastShare, and its odds are oddsFactor times those of the usual one.
	leastShare = 100
	oddsFactor = 8
	// Ordinary change adds up while files are in no backup, but is never taken to explain more than mostDrift.
	mostDrift = 666
	// mostBorrowed bounds what a line takes over from a donor, so that replacing everything still raises an alarm.
	mostBorrowed = 900
)

const (
	dayMillis = int64(24 * time.Hour / time.Millisecond)
	// holdMillis is how long alarms ignore a rise of the usual change. It is under a day, so that no nightly job meets it.
	holdMillis = int64(20 * time.Hour / time.Millisecond)
)

// Amount counts some of a backup's files, and bytes.
type Amount struct{ Bytes, Files uint64 }

func (b *Backup) size() Amount { return Amount{b.LogicalBytes, b.Files} }

func (a Amount) plus(other Amount) Amount {
	return Amount{a.Bytes + other.Bytes, a.Files + other.Files}
}

// minus stops at zero.
func (a Amount) minus(other Amount) Amount {
	return Amount{a.Bytes - min(a.Bytes, other.Bytes), a.Files - min(a.Files, other.Files)}
}

func (a Amount) atMost(other Amount) Amount { return a.minus(a.minus(other)) }

func (a Amount) atLeast(other Amount) Amount { return a.plus(other.minus(a)) }

// CanAlarm reports whether replacing so much can raise an alarm, in a backup of any size.
func (a Amount) CanAlarm() bool { return a.Bytes >= policy.LeastBytes || a.Files >= policy.LeastFiles }

// isMuchOf reports whether replacing so much of a backup can raise an alarm.
func (a Amount) isMuchOf(b *Backup) bool {
	const part = wholeShare / leastShare
	return a.Bytes >= max(policy.LeastBytes, b.LogicalBytes/part) || a.Files >= max(policy.LeastFiles, b.Files/part)
}

// shares are parts of a backup's bytes and of its files.
type shares struct{ bytes, files uint32 }

func (s shares) atLeast(other shares) shares {
	return shares{max(s.bytes, other.bytes), max(s.files, other.files)}
}

func (s shares) atMost(other shares) shares {
	return shares{min(s.bytes, other.bytes), min(s.files, other.files)}
}

// faded takes an eighth off for each day that has passed, and at least one eighth.
func (s shares) faded(millis int64) shares {
	for days := max(millis/dayMillis, 1); days > 0 && s != (shares{}); days-- {
		s = shares{s.bytes * 7 / 8, s.files * 7 / 8}
	}
	return s
}

// scaled turns the usual change of one job into that of a job of another size. A smaller job may have all the files that
// change. Nothing is known of a larger one's further files.
func (s shares) scaled(from, to Amount) shares {
	scale := func(share uint32, from, to uint64) uint32 {
		changing := float64(share+1)*float64(from) + firstShare*float64(to-min(to, from)) // a share is rounded down
		return uint32(min(changing/float64(max(to, 1)), wholeShare))
	}
	return shares{scale(s.bytes, from.Bytes, to.Bytes), scale(s.files, from.Files, to.Files)}
}

// change is how much of a backup has given way to new contents.
type change struct {
	replaced Amount
	shares
}

// replacedOf counts a file as replaced if an old one has gone and a new one has come, under whatever names.
func replacedOf(before, now, fresh Amount) Amount {
	return fresh.atMost(before.minus(now.minus(fresh)))
}

func changeOf(replaced, of Amount) change {
	share := func(count, of uint64) uint32 { return uint32(wholeShare * float64(count) / float64(max(of, 1))) }
	return change{replaced, shares{share(replaced.Bytes, of.Bytes), share(replaced.Files, of.Files)}}
}

func changeBetween(before, now, fresh Amount) change {
	return changeOf(replacedOf(before, now, fresh), before)
}

// exceeds reports whether a change is far above the usual one, if it has built up over so many backups.
func (c change) exceeds(usual shares, turns uint32) bool {
	odds := func(share uint32) float64 { return float64(share) / float64(wholeShare+10-share) } // finite for a whole one
	isFarAbove := func(share, usual uint32) bool {
		drift := min(uint64(usual+1)*uint64(turns), mostDrift) // a share is rounded down
		return share >= leastShare && uint64(share) > drift && odds(share) >= oddsFactor*odds(usual)
	}
	return c.replaced.Bytes >= policy.LeastBytes && isFarAbove(c.bytes, usual.bytes) ||
		c.replaced.Files >= policy.LeastFiles && isFarAbove(c.files, usual.files)
}

func usualIn(c *api.Churn) shares { return shares{c.GetUsualBytes(), c.GetUsualFiles()} }

// usualBefore returns what the backup's line usually replaces, for judging a change that follows the backup.
func (b *Backup) usualBefore(next change) shares {
	switch {
	case b.Churn.GetWider() != nil:
		return b.usualAtLevel3()
	case b.Churn != nil:
		return usualIn(b.Churn)
	case b.Files == 1: // a compressed dump is all new every night
		return shares{max(firstShare, next.bytes), firstShare}
	default:
		return shares{firstShare, firstShare}
	}
}

// mostToLend bounds the usual change that a new line takes over from the backup. As long as the backup's own is
// only what is left of firstShare, it shows nothing, and the new line starts no higher than any other.
func (b *Backup) mostToLend(usual shares) shares {
	left := shares{firstShare, firstShare}
	if turns := int64(b.Churn.GetTurn()); turns > 0 {
		left = left.faded(turns * dayMillis)
	}
	most := func(usual, left uint32) uint32 {
		if usual <= left {
			return firstShare
		}
		return mostBorrowed
	}
	return shares{most(usual.bytes, left.bytes), most(usual.files, left.files)}
}

// stretched is for a line's second backup, whose usual change is still its donor's. A weekly job that has borrowed from
// a nightly one replaces seven times as much. That is allowed for, up to what any new line starts with.
func (s shares) stretched(millis, donorsMillis int64) shares {
	if donorsMillis == 0 {
		return s
	}
	times := uint32(min(max(millis/donorsMillis, 1), wholeShare))
	return s.atLeast(shares{s.bytes * times, s.files * times}.atMost(shares{firstShare, firstShare}))
}

// A rise of the usual change that raised no alarm counts only after holdMillis. Otherwise backups that run during an attack
// would each raise the limit for the next: 9%, then 40%, then the rest.

// heldAt returns the hold that is in force at a date after the backup, or nil.
func (b *Backup) heldAt(date int64) *api.Held {
	held, usual := b.Churn.GetHeld(), usualIn(b.Churn)
	switch {
	case held == nil || date-b.Created >= holdMillis:
		return nil
	case date-held.Since < holdMillis:
		return held
	default: // the first rise counts now, and any later one waits in its turn
		return newHeld(shares{held.NextBytes, held.NextFiles}, usual, b.Created)
	}
}

// newHeld returns nil unless the usual change is above the value that alarms go by.
func newHeld(limit, usual shares, date int64) *api.Held {
	if usual.atMost(limit) == usual {
		return nil
	}
	return &api.Held{Bytes: limit.bytes, Files: limit.files, NextBytes: usual.bytes, NextFiles: usual.files, Since: date}
}

// heldTo returns the value that alarms go by. held may be nil.
func (s shares) heldTo(held *api.Held) shares {
	if held == nil {
		return s
	}
	return s.atMost(shares{held.Bytes, held.Files})
}
