package choose

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// FullestJob stands for the job that leaves out least among those of the same paths.
const FullestJob = "fullest"

// minJobDigits is more than an ID in its own place needs, since a mistyped name such as "db01" is hexadecimal too.
const minJobDigits = 8

// Filter is how a request's Job and Saved were read.
type Filter struct {
	// Saved is a path or stream that a backup must name, or a glob.
	Saved string
	// name is that of the job, if it was given so. like is a backup of the job, if it was given by an ID or as FullestJob.
	name    string
	like    *Listing
	fullest bool
	// isKey says that Saved is an S3 key, in which no letter is special.
	isKey bool
}

// NamesJob reports whether the job was given by a name or an ID.
func (f Filter) NamesJob() bool { return f.name != "" || f.like != nil && !f.fullest }

// MayMean reports whether the user may have meant another backup of the source, with other paths than the chosen one.
// It goes by the details that are at hand, and in doubt says yes.
func (f Filter) MayMean(other *Listing) bool {
	switch {
	case f.name != "" && other.Job != f.name && (!other.JobUnknown || other.Details != nil):
		return false
	case f.like != nil && !f.fullest:
		return false
	}
	return f.mayName(other)
}

func (f Filter) mayName(l *Listing) bool {
	return f.Saved == "" || l.Details == nil || f.isSavedBy(l.Details)
}

func (f Filter) isSavedBy(d *Details) bool {
	if f.isKey {
		return d.hasKey(f.Saved)
	}
	return Names(d, f.Saved)
}

// resolveJob reads Job as the first of these that fits: a job's name, FullestJob, an ID or its start, and a path or stream.
// In a bucket the last is a key.
func (s *survey) resolveJob() (Filter, error) {
	f, isBucket := Filter{Saved: s.Saved}, api.IsBucket(s.newest().Source)
	withID := slices.DeleteFunc(slices.Clone(s.backups), func(l *Listing) bool {
		return len(s.Job) < minJobDigits || !strings.HasPrefix(l.ID.String(), strings.ToLower(s.Job))
	})
	switch {
	case s.Job == "":
	case slices.ContainsFunc(s.backups, func(l *Listing) bool { return l.Job == s.Job }):
		f.name = s.Job
	case s.Job == FullestJob && !isBucket:
		f.fullest = true
	case len(withID) > 1:
		return f, vault.Errorf(vault.Invalid, "several backups start with %s: give more of the ID", s.Job)
	case len(withID) == 1:
		f.like = withID[0]
	case s.Saved != "":
		return f, s.errNoSuch(fmt.Sprintf("of the job %.200q", s.Job))
	case isBucket:
		f.Saved, f.isKey = s.Job, true
	default:
		f.Saved = cmp.Or(strings.TrimRight(s.Job, "/"), s.Job)
	}
	return f, nil
}

// takeFullest narrows the filter to the fullest of the chosen backup's paths. If there is none, the filter takes in every job.
func (s *survey) takeFullest() (err error) {
	line := s.lines.fullest(s.line, s.chosen.Created)
	if s.filter.fullest = line != nil; !s.filter.fullest {
		return nil
	}
	s.line, s.filter.like = line, line.Last
	s.chosen, err = s.newestAdmitted()
	return err
}

// admits is the one test of whether the request takes in a backup.
func (s *survey) admits(l *Listing) (bool, error) {
	if like := s.filter.like; like != nil && s.lines.Of(l) != s.lines.Of(like) {
		return false, nil
	}
	return s.admitsEarlier(l)
}

// admitsEarlier is admits for a backup that is known to be of the chosen line, or of one that was edited into it.
func (s *survey) admitsEarlier(l *Listing) (bool, error) {
	if name := s.filter.name; name != "" && !s.lines.isNamed(l, name) {
		return false, nil
	}
	if like := s.filter.like; like != nil && like.Independent && l != like { // those are one line, whatever their names
		if same, err := s.isVersionOf(l, like); !same {
			return false, err
		}
	}
	if s.filter.Saved == "" || l == s.Found {
		return true, nil
	}
	return s.saves(l)
}

// isVersionOf reports whether two independent backups are of one S3 key. A name that was saved once has no other backup.
func (s *survey) isVersionOf(l, other *Listing) (bool, error) {
	if !api.IsBucket(l.Source) {
		return false, nil
	}
	own, err := s.detailsOf(l)
	if err != nil {
		return false, err
	}
	others, err := s.detailsOf(other)
	return err == nil && SameNames(own, others), err
}

// newestAdmitted fails as NotFound if the filter leaves nothing.
func (s *survey) newestAdmitted() (*Listing, error) {
	if s.Found != nil && s.Job == "" {
		return s.Found, nil
	}
	for _, l := range slices.Backward(s.backups) {
		admitted, err := s.admits(l)
		if vault.KindOf(err) == vault.Denied && s.filter.Saved == s.Job {
			return nil, vault.Errorf(vault.Denied, "no backup of source %q is known to be of a job named %.200q, "+
				`and only a credential that may restore can choose by a path, or by a name from before "upgrade finish": `+
				"give an ID; it has %s", l.Source, s.Job, s.describeJobs())
		}
		if admitted || err != nil {
			return l, err
		}
	}
	if s.Saved == "" {
		return nil, s.errNoSuch(fmt.Sprintf("of the job %.200q", s.Job))
	}
	return nil, s.errNoSuch(fmt.Sprintf("of %q", s.Saved))
}

func (s *survey) errNoSuch(wanted string) error {
	if !s.At.IsZero() {
		wanted += " by then"
	}
	return vault.Errorf(vault.NotFound, "no such backup: source %q has none %s%s; it has %s",
		s.newest().Source, wanted, s.Caveat, s.describeJobs())
}

// describeJobs names the newest backup of each current job, when none could be chosen.
func (s *survey) describeJobs() string {
	s.chosen = s.newest()
	s.line = s.lines.Of(s.chosen)
	s.describeLines()
	return DescribeAll(lastBackups(append([]*Line{s.line}, s.current()...)))
}

// isOfJob reports whether Job takes in another line than the chosen one. FullestJob chooses only among the same paths.
func (s *survey) isOfJob(line *Line) bool {
	switch {
	case s.filter.name != "":
		return line.Job == s.filter.name
	case s.filter.fullest:
		return !line.Last.hasSamePaths(s.chosen)
	}
	return s.filter.like == nil
}
