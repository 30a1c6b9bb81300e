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

// maxCatalogued is how many backups a catalogue reads in full. In a larger cluster, Locked has only those of the last two months.
const maxCatalogued = 5 * MaxProtected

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
	// Unread says why the holds or the approvals could not be read.
	Unread []string
	Lacks  struct{ Holds, Approvals, Jobs, Machines bool }

	// oldBefore is set if backups before that date are not all listed, and come in no order.
	oldBefore time.Time
	apart     bool // some listing came from a site that was out of touch with the other
}

// Summary is one source with its standing.
type Summary struct {
	Source
	// State is OK, New, Waiting or the kind of a finding.
	State   string
	Backups int
	// Damaged is its newest damaged backup, if it has one.
	Damaged Source
}

// JobSummary is a central job, and how it went on the sources that it covers.
type JobSummary struct {
	*client.Job
	// Covered counts those sources, and Running those whose agents say that they are running it.
	Covered, Running int
	// States counts them by each of JobStates.
	States map[string]int
}

// Protected is a backup that cannot be erased.
type Protected struct {
	ID     client.BackupID
	Source string
	// LockEnds is as in Backup.
	Created, LockEnds time.Time
	LogicalBytes      uint64
	Holds             []client.Hold
	Damaged           bool
}

// add takes listings oldest first. source is l.Source, in memory that all its backups share.
func (c *Catalogue) add(l Backup, source string) {
	c.apart = c.apart || l.Alone
	keep := func(list []Protected) []Protected {
		if len(list) == 2*MaxProtected {
			list = c.newest(list)
		}
		return append(list, Protected{l.ID, source, l.Created, l.LockEnds, l.LogicalBytes, l.Holds, l.Damaged})
	}
	if !l.LockEnds.IsZero() && !l.Created.Before(c.oldBefore) {
		c.Locked = keep(c.Locked)
	}
	if len(l.Holds) > 0 {
		c.Held = keep(c.Held)
		c.countHolds(l.Holds)
	}
}

// newest returns the last MaxProtected, in the same memory.
func (c *Catalogue) newest(list []Protected) []Protected {
	if !c.oldBefore.IsZero() {
		slices.SortStableFunc(list, func(a, b Protected) int { return a.Created.Compare(b.Created) })
	}
	return slices.Delete(list, 0, max(len(list)-MaxProtected, 0))
}

func (c *Catalogue) finish(p *plan) {
	c.Machines = p.machines
	c.sumUpJobs(p.jobs)
	slices.SortFunc(c.Sources, func(a, b Summary) int { return cmp.Compare(a.Name, b.Name) })
	c.Locked, c.Held = slices.Clone(c.newest(c.Locked)), slices.Clone(c.newest(c.Held))
	slices.Reverse(c.Locked)
	slices.Reverse(c.Held)
}

func (c *Catalogue) sumUpJobs(jobs []*client.Job) {
	byName := map[string]*JobSummary{}
	for _, job := range jobs {
		byName[job.Name] = &JobSummary{Job: job, States: map[string]int{}}
		c.Jobs = append(c.Jobs, byName[job.Name])
	}
	for _, source := range c.Sources {
		for _, job := range source.Jobs {
			if job.Central {
				byName[job.Name].Covered++
				byName[job.Name].States[job.State]++
			}
		}
	}
	for _, m := range c.Machines {
		for _, state := range m.Jobs {
			if job := byName[state.Job]; job != nil && state.Running && time.Since(m.LastContact) <= longestSilence {
				job.Running++
			}
		}
	}
}

// Source finds a source by its exact name.
func (c *Catalogue) Source(name string) *Summary {
	if at, found := slices.BinarySearchFunc(c.Sources, name, func(s Summary, name string) int { return strings.Compare(s.Name, name) }); found {
		return &c.Sources[at]
	}
	return nil
}
