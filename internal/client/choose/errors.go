package choose

import (
	"fmt"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// maxNamed bounds the jobs that a message names, and maxPathsNamed each one's paths.
const maxNamed, maxPathsNamed = 10, 3

// JobsError is of kind Invalid. It says that a source has several jobs, and that the caller must say which is meant.
type JobsError struct {
	Source string
	Jobs   []JobChoice

	normal, inPlan bool
}

// JobChoice is what would be chosen of one job.
type JobChoice struct {
	// Newest is the job's newest backup. Backup is the one that would be chosen, or nil if it has no normal one.
	Newest, Backup *Listing
}

func (e *JobsError) Unwrap() error { return vault.Invalid }

func (e *JobsError) Error() string {
	var jobs []string
	for _, job := range e.Jobs {
		switch {
		case !e.normal:
			jobs = append(jobs, job.Newest.Describe())
		case job.Backup == nil:
			jobs = append(jobs, "no normal backup before "+job.Newest.Describe())
		default:
			jobs = append(jobs, describe(job.Backup, job.Newest))
		}
	}
	if e.inPlan {
		return `it has several jobs, so give it a step with "job" or "saved" for each, or give --job: ` + joinSome(jobs)
	}
	return fmt.Sprintf("source %q has several jobs, so give one of these IDs, or --job: %s", e.Source, joinSome(jobs))
}

// DoubtError is of kind Invalid. It says that the last normal backup depends on whether a doubtful one is sound.
type DoubtError struct {
	Doubtful *Listing
	// Before is the last normal backup if that one is bad, or nil. After is the last normal one if it is sound.
	Before, After *Listing
}

func (e *DoubtError) Unwrap() error { return vault.Invalid }

func (e *DoubtError) Error() string {
	before := "no normal one is left from before it"
	if e.Before != nil {
		before = fmt.Sprintf("if it is bad, take %s of %s", e.Before.ID, human.Time(e.Before.Created))
	}
	after := e.Doubtful.Created.Truncate(time.Second).Add(time.Second).Format(time.RFC3339)
	return fmt.Sprintf("backup %s of source %q, made %s, is doubtful, so look at it first: %s; if it is sound, take %s of %s, or give --alarms-since %s",
		e.Doubtful.ID, e.Doubtful.Source, human.Time(e.Doubtful.Created), before, e.After.ID, human.Time(e.After.Created), after)
}

// Describe puts a backup and its job into words, as in: 3fa9… (job "quick", "/srv", 1 exclusion, 50 files of 2 MiB, made 2027-01-04 18:00:00).
func (l *Listing) Describe() string { return describe(l, l) }

// describe takes the job's name and paths from another of its backups.
func describe(l, ofJob *Listing) string {
	var parts []string
	if ofJob.Job != "" {
		parts = append(parts, fmt.Sprintf("job %.64q", ofJob.Job))
	}
	if ofJob.Independent {
		parts = append(parts, "saved once")
	}
	if d := ofJob.Details; d != nil && len(d.Paths) > 0 {
		parts = append(parts, quoteSome(d.Paths))
	}
	if filters := len(ofJob.line.GetFilters()); filters > 0 {
		parts = append(parts, human.Count(filters, "exclusion"))
	}
	parts = append(parts, human.Count(l.Files, "file")+" of "+human.Bytes(l.LogicalBytes), "made "+human.Time(l.Created))
	return fmt.Sprintf("%s (%s)", l.ID, strings.Join(parts, ", "))
}

func quoteSome(all []string) string {
	var quoted []string
	for _, text := range all[:min(len(all), maxPathsNamed)] {
		quoted = append(quoted, fmt.Sprintf("%q", text))
	}
	if more := len(all) - len(quoted); more > 0 {
		quoted = append(quoted, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(quoted, " ")
}

// DescribeAll is Describe for the first ten of some backups.
func DescribeAll(backups []*Listing) string {
	var jobs []string
	for _, l := range backups {
		jobs = append(jobs, l.Describe())
	}
	return joinSome(jobs)
}

func joinSome(jobs []string) string {
	text := strings.Join(jobs[:min(len(jobs), maxNamed)], "; ")
	if len(jobs) > maxNamed {
		text += fmt.Sprintf("; and %d more", len(jobs)-maxNamed)
	}
	return text
}
