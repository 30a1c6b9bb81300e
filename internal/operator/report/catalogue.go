package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

// MaxProtected bounds each of a catalogue's lists of backups.
const MaxProtected = 200_000

// Catalogue is what a dashboard lets people look through, beyond a report's findings.
type Catalogue struct {
	// Sources has every source, by name.
	Sources []Summary
	// Locked and Held have the newest MaxProtected of each kind, newest first.
	Locked, Held []Protected
	// Holds are in order of name. Parked has the oldest MaxProtected.
	Holds     []NamedHold
	Parked    []*client.Listing
	Approvals []client.Approval
	Jobs      []*JobSummary
	// Machines has what each source's agent last said.
	Machines map[string]*client.Machine
	// Unread says which of those could not be read, and why.
	Unread []string
	Lacks  struct{ Holds, Approvals, Jobs, Machines bool }

	apart bool // some listing came from a site that was out of touch with the other
}

// Summary is one source with its standing.
type Summary struct {
	Source
	// State is "ok", "new" or the kind of a finding.
	State   string
	Backups int
	// Damaged is its newest damaged backup, if it has one.
	Damaged Source
}

// Protected is a backup that cannot be erased.
type Protected struct {
	ID     client.BackupID
	Source string
	// LockEnds is as in Backup.
	Created, LockEnds time.Time
	LogicalBytes      uint64
	Holds             []client.Hold
}

// add takes listings oldest first. source is l.Source, in memory that all its backups share.
func (c *Catalogue) add(l Backup, source string) {
	c.apart = c.apart || l.Alone
	keep := func(list []Protected) []Protected {
		return append(list[max(len(list)+1-MaxProtected, 0):], Protected{l.ID, source, l.Created, l.LockEnds, l.LogicalBytes, l.Holds})
	}
	if !l.LockEnds.IsZero() {
		c.Locked = keep(c.Locked)
	}
	if len(l.Holds) > 0 {
		c.Held = keep(c.Held)
		c.countHolds(l.Holds)
	}
}

func (c *Catalogue) finish() {
	slices.SortFunc(c.Sources, func(a, b Summary) int { return cmp.Compare(a.Name, b.Name) })
	slices.Reverse(c.Locked)
	slices.Reverse(c.Held)
}

// Source finds a source by its exact name.
func (c *Catalogue) Source(name string) *Summary {
	if at, found := slices.BinarySearchFunc(c.Sources, name, func(s Summary, name string) int { return strings.Compare(s.Name, name) }); found {
		return &c.Sources[at]
	}
	return nil
}
