package choose

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// checkOneJob fails with a *JobsError if the request may not choose between jobs, and takes in a rival of the chosen line.
func (s *survey) checkOneJob(alarms alarms) error {
	anyRival := s.OneJob || s.Normal || s.Overwrites && s.Job != ""
	if !anyRival && !s.Overwrites {
		return nil
	}
	for _, rival := range s.lines.rivals(s.line, s.chosen.Created) {
		if s.InPlan && rival.Last.Independent || !s.isOfJob(rival) || !anyRival && !s.isInSamePlace(rival) {
			continue
		}
		switch saves, err := s.lineSaves(rival); {
		case err != nil:
			return err
		case saves:
			return s.errJobs(rival, alarms)
		}
	}
	if !anyRival {
		return nil
	}
	return s.checkToldApart()
}

// isInSamePlace reports whether a destination cannot tell a rival from the chosen backup, and the choice matters.
// It does not if the rival may just be the same job before an edit: a rollback spares what its backup has excluded.
func (s *survey) isInSamePlace(rival *Line) bool {
	differs := namesDiffer(rival.Job, s.line.Job) || !s.chosen.covers(rival.Last)
	return differs && rival.Last.hasSamePaths(s.chosen) && !s.lines.isReplaced(rival)
}

// checkToldApart fails if the chosen line may hold several jobs' dumps of one name, since their labels could not be read.
func (s *survey) checkToldApart() error {
	recent := slices.DeleteFunc(slices.Clone(s.backups), func(l *Listing) bool {
		return !l.SameLine(s.chosen) || s.chosen.Created.Sub(l.Created) > RunningWindow || l.Damaged && l.ID != s.chosen.ID
	})
	isUntold := func(l *Listing) bool { return l.JobUnknown && l.Files == 1 && l.Details == nil }
	if len(recent) < 2 || !slices.ContainsFunc(recent, isUntold) {
		return nil
	}
	slices.Reverse(recent)
	return vault.Errorf(vault.Invalid, "source %q may have several jobs that save one name, so give one of these IDs: %s; "+
		`the jobs of backups from before "upgrade finish" are in their labels, which only a credential that may restore can read`,
		s.chosen.Source, DescribeAll(recent))
}

// errJobs names the chosen line, a rival, and the other current lines that the request may take in.
func (s *survey) errJobs(rival *Line, alarms alarms) error {
	others := slices.DeleteFunc(s.matching(s.current()), func(line *Line) bool { return line == rival })
	refusal := &JobsError{Source: s.chosen.Source, normal: s.Normal, inPlan: s.InPlan}
	for _, line := range append([]*Line{s.line, rival}, others...) {
		job := JobChoice{Newest: line.Last, Backup: line.Last}
		if s.Normal {
			var err error
			if job.Backup, err = alarms.lastWhole(line, alarms.doubtCut); err != nil {
				return err
			}
		}
		refusal.Jobs = append(refusal.Jobs, job)
	}
	return refusal
}
