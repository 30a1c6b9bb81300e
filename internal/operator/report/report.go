// Package report sums up a cluster's backups for people. It only reads, keeps a few words
// for each job of each source however many backups there are, and fails rather than sum up a part of those that are saved.
package report

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const (
	// Near is how close an erasure's deadline, or a lock's end, is when it is pointed out.
	Near = 7 * 24 * time.Hour
	// windowSlices and growthDays are the lengths of the two series.
	windowSlices = 48
	growthDays   = 30
	maxGrowers   = 10
)

// Cluster is the part of a client that a report reads.
type Cluster interface {
	Status(context.Context) (*client.Status, error)
	Credentials(ctx context.Context, match string) ([]client.Credential, error)
	Cases(context.Context) iter.Seq2[*client.Case, error]
	List(ctx context.Context, source string) iter.Seq2[*client.Listing, error]
	Unshared(ctx context.Context, source string) (*client.Unshared, error)
	SourceHolds(context.Context) ([]client.Hold, error)
	Archives(context.Context) ([]*client.Archive, error)
	Approvals(context.Context) ([]client.Approval, error)
	Jobs(context.Context) ([]*client.Job, error)
	EndedJobs(context.Context) (client.EndedJobs, error)
	BucketSources(context.Context) (map[string]time.Time, error)
	Machines(context.Context) ([]*client.Machine, error)
	LapsedSources(context.Context) (map[string]time.Time, error)
	LocksLeft(context.Context, []client.BackupID) (map[client.BackupID]time.Duration, error)
}

// Report is the state of all backups. It counts only those that still exist.
type Report struct {
	// Made is by the cluster's clocks.
	Made   time.Time `json:"made"`
	Window Window    `json:"window"`
	// Sources is how many should have a backup in the window.
	Sources int `json:"sources"`
	// New is how many more first appeared after it, and Waiting how many more have only jobs whose time is not up.
	New     int `json:"new_sources"`
	Waiting int `json:"waiting_sources"`
	// CaughtUp is how many of Missed have made up for it since.
	CaughtUp int `json:"caught_up"`
	// Missed have none, Incomplete have a job that was not saved whole, and Damaged have a backup
	// of any age with lost data. Retired would have missed, but all their credentials are revoked.
	Missed     []Source `json:"missed"`
	Incomplete []Source `json:"incomplete"`
	Damaged    []Source `json:"damaged"`
	Retired    []Source `json:"retired"`
	// Unknown have a backup, but whether each of their jobs was saved cannot be told.
	Unknown []Source `json:"unknown"`
	// Jobs counts the jobs of all sources, by each of JobStates.
	Jobs map[string]int `json:"jobs"`
	// Causes groups Missed, the commonest first.
	Causes []Cause `json:"causes"`
	// Shrunk are the sources whose newest backup, or a job's newest since the window began, has shrunk.
	Shrunk []Source `json:"shrunk"`
	// Unusual are the sources with an unusual backup since the window began, or in the last three days. The row is the first.
	Unusual []Source `json:"unusual"`
	// Growers are the sources that grew most in the window.
	Growers  []Source  `json:"growers"`
	Days     []Day     `json:"days"`
	Space    Space     `json:"space"`
	Locks    Locks     `json:"locks"`
	Erasures []Erasure `json:"erasures"`
	Archives []Archive `json:"archives"`
	// Rehearsal is nil if there has been none. Restores are under way.
	Rehearsal *health.Rehearsal `json:"rehearsal"`
	Restores  uint64            `json:"restores"`
	// FailedRehearsals is as in a status.
	FailedRehearsals []*health.Rehearsal `json:"failed_rehearsals"`
	// HeldBack counts the backups that only one site keeps, until they are reinstated. No other figure includes them.
	HeldBack uint64 `json:"held_back"`
	// Parked counts those that one site keeps until the other is back. They are not saved, so their sources may be among Missed.
	Parked uint64 `json:"parked"`
	// Partial has a line for each site that could not be asked. It may have parked backups and holds that nothing here counts.
	Partial []string `json:"partial"`
	// Unread has a line for each other thing that the verdicts need, and that could not be read.
	Unread []string `json:"unread"`

	Situation Situation  `json:"-"`
	Catalogue *Catalogue `json:"-"`
}

// Window is the time in which each source should have a backup, by the cluster's clocks.
type Window struct {
	From         time.Time `json:"from"`
	To           time.Time `json:"to"`
	Began        time.Time `json:"first_began,omitzero"`
	First        time.Time `json:"first_backup,omitzero"`
	Last         time.Time `json:"last_backup,omitzero"`
	Backups      int       `json:"backups"`
	LogicalBytes uint64    `json:"logical_bytes"`
	// Overran counts those of Backups that began in time and ended after the window.
	Overran int `json:"overran"`
	// Later counts the backups that began after it.
	Later int `json:"later_backups"`
	// Slices counts the backups in equal parts of the window.
	Slices [windowSlices]int `json:"slices"`
}

// Source is one source and its newest backup, if it has any. Under Damaged it is the newest
// damaged one, and under Incomplete the newest of the window.
type Source struct {
	Name         string      `json:"source"`
	Backup       string      `json:"backup,omitempty"`
	Created      human.Exact `json:"created,omitzero"`
	LogicalBytes uint64      `json:"logical_bytes"`
	// GrowthBytes compares each of its jobs' sizes with that job's last backup before the window.
	GrowthBytes int64 `json:"growth_bytes"`
	// CaughtUp means that all that missed the window has been saved since.
	CaughtUp bool `json:"caught_up,omitempty"`
	// Cause is set only for a source that missed the window, or is incomplete.
	Cause string `json:"cause,omitempty"`
	// Jobs are those that are missed, incomplete or unknown. A Summary has them all.
	Jobs []Job `json:"jobs,omitempty"`
	// Alarm is set only under Unusual.
	Alarm *Alarm `json:"alarm,omitempty"`
}

// Day counts the backups of one day, in the report's time zone.
type Day struct {
	Date         string `json:"date"`
	Backups      int    `json:"backups"`
	LogicalBytes uint64 `json:"logical_bytes"`
}

// Space compares what would be restored with what one site stores.
type Space struct {
	Backups      int    `json:"backups"`
	LogicalBytes uint64 `json:"logical_bytes"`
	// ChunkBytes and Ratio, which includes compression, are 0 unless a whole site answers.
	ChunkBytes uint64  `json:"chunk_bytes"`
	Ratio      float64 `json:"deduplication_ratio"`
}

// Locks counts the backups that cannot be erased.
type Locks struct {
	Locked     int       `json:"locked"`
	EndingSoon int       `json:"ending_soon"`
	Held       int       `json:"held"`
	LastEnds   time.Time `json:"last_ends,omitzero"`
}

// Erasure is an open case.
type Erasure struct {
	Reference string    `json:"reference"`
	Deadline  time.Time `json:"deadline"`
	// State is one of ErasureStates.
	State string `json:"state"`
	// RetainedUntil is set while only locks hold the case up. It is then neither near nor overdue.
	RetainedUntil time.Time `json:"retained_until,omitzero"`
	// Unchecked means that the state is as last recorded, since not every cell could be asked.
	Unchecked bool `json:"unchecked,omitempty"`
	// Archives must be retired before it can close.
	Archives []string `json:"archives,omitempty"`
	// Left is the time until the deadline.
	Left time.Duration `json:"-"`
}

// ErasureStates are those that an Erasure can have.
var ErasureStates = []string{"open", "near", "overdue", "retained"}

// Saved counts the sources whose jobs were all saved whole.
func (r *Report) Saved() int { return r.Sources - len(r.Missed) - len(r.Incomplete) - len(r.Unknown) }

// ErasuresIn counts the erasure requests in a state.
func (r *Report) ErasuresIn(state string) (count int) {
	for _, e := range r.Erasures {
		if e.State == state {
			count++
		}
	}
	return count
}

// Make reads the listings of the last two months, and a few of each job's older ones. Days and hours are those of zone.
func Make(ctx context.Context, cluster Cluster, window Period, zone *time.Location) (*Report, error) {
	return build(ctx, cluster, window, zone, nil)
}

// MakeWithCatalogue is Make that fills in Catalogue too.
func MakeWithCatalogue(ctx context.Context, cluster Cluster, window Period, zone *time.Location) (*Report, error) {
	return build(ctx, cluster, window, zone, new(Catalogue))
}

func build(ctx context.Context, cluster Cluster, window Period, zone *time.Location, catalogue *Catalogue) (*Report, error) {
	credentials, err := cluster.Credentials(ctx, "")
	if err != nil {
		return nil, fmt.Errorf("list the credentials: %w", err)
	}
	status, err := cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	t := newTally(status.Time.In(zone), window)
	t.Catalogue, t.Situation = catalogue, SituationOf(status, window, zone)
	t.Rehearsal, t.FailedRehearsals = status.Rehearsal, append([]*health.Rehearsal{}, status.FailedRehearsals...)
	var parked uint64
	for _, site := range status.Sites {
		t.Restores += site.Restores
		t.HeldBack += site.HeldBack
		parked += site.Parked
	}
	t.readPlan(ctx, cluster)
	t.expectCredited(credentials)
	unheard, err := eachBackup(ctx, cluster, "", t.Made, t.abridgement(status), t.add)
	if err != nil {
		return nil, fmt.Errorf("list the backups: %w", err)
	}
	t.Parked = max(t.Parked, parked) // the status or the listing may lack a site
	t.Partial, t.siteUnheard = append([]string{}, unheard...), len(unheard) > 0
	lapsed, err := cluster.LapsedSources(ctx) // after the backups, so that one which expires meanwhile is in either
	if err != nil {
		return nil, fmt.Errorf("list the sources whose backups have expired: %w", err)
	}
	t.expectLapsed(lapsed)
	if catalogue != nil {
		catalogue.readWaiting(ctx, cluster)
		catalogue.Lacks.Jobs, catalogue.Lacks.Machines = t.jobsUnknown, t.agentsUnknown
	}
	r := t.finish()
	if r.Jobs[Unknown] > 0 && !t.jobsUnknown && !t.agentsUnknown {
		r.Unread = append(r.Unread, `Some backups do not say which job made them. They will once "lockvault upgrade finish" has run`)
	}
	r.Space.compare(status)
	if err := r.findLastNormals(ctx, cluster); err != nil {
		return nil, err
	}
	if r.Erasures, err = erasures(ctx, cluster); err != nil {
		return nil, fmt.Errorf("list the erasure requests: %w", err)
	}
	r.readArchives(ctx, cluster)
	return r, nil
}

func (s *Space) compare(status *client.Status) {
	for _, site := range status.Sites {
		if site.Reachable && site.Serves() {
			s.ChunkBytes = max(s.ChunkBytes, site.ChunkBytes)
		}
	}
	if s.ChunkBytes > 0 {
		s.Ratio = float64(s.LogicalBytes) / float64(s.ChunkBytes)
	}
}

func erasures(ctx context.Context, cluster Cluster) ([]Erasure, error) {
	open := []Erasure{}
	for found, err := range cluster.Cases(ctx) {
		if err != nil {
			return nil, err
		}
		state := found.State()
		if state == "closed" {
			continue
		} else if state == "open" && found.Left <= Near {
			state = "near"
		}
		open = append(open, Erasure{
			Reference: found.Reference, Deadline: found.Deadline, State: state, RetainedUntil: found.RetainedUntil,
			Unchecked: found.Unchecked, Left: found.Left, Archives: found.Archives,
		})
	}
	slices.SortStableFunc(open, func(a, b Erasure) int {
		return cmp.Or(a.RetainedUntil.Compare(b.RetainedUntil), a.Deadline.Compare(b.Deadline))
	})
	return open, nil
}

// Finding is one of a report's lists of sources.
type Finding struct {
	Kind, Title string
	Sources     []Source
}

// Findings returns the lists of sources, the gravest first.
func (r *Report) Findings() []Finding {
	return []Finding{
		{"unusual", "Unusual backups", r.Unusual},
		{"damaged", "Damaged backups", r.Damaged},
		{Missed, "Missed sources", r.Missed},
		{Incomplete, "Incomplete backups", r.Incomplete},
		{Unknown, "Not known to be saved", r.Unknown},
		{"shrunk", "Shrunk backups", r.Shrunk},
		{"grew", "Grew the most", r.Growers},
		{Retired, "Retired sources", r.Retired},
	}
}
