package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// maxOthers bounds the lines whose details one choice reads. A source may give every backup a name of its own.
const maxOthers = 1000

// survey is one look at a source's backups, from which a choice is made.
type survey struct {
	c       *Client
	options NewestOptions
	// saved, if set, leaves out the backups that name no such path or stream.
	saved string
	// inPlan says that a step of a recovery chooses.
	inPlan bool

	backups []*Listing // oldest first
	lines   *Lines
	// chosen is the newest backup that the options take in, and line its line.
	chosen *Listing
	line   *Line
	// These say how options.Job was read: as a name, as one line, or as FullestJob.
	name             string
	oneLine, fullest bool
}

func (s *survey) newest() *Listing { return s.backups[len(s.backups)-1] }

func (s *survey) namesJob() bool { return s.name != "" || s.oneLine }

// read lists the source up to options.At, and finds the newest backup that the options take in.
func (s *survey) read(ctx context.Context, newest *Listing) (err error) {
	request := &api.ListRequest{Source: newest.Source, Until: milliOf(s.options.At)}
	narrows := s.options.Job != "" || s.inPlan && s.saved != ""
	if !narrows && !s.options.Normal {
		request.Since = milliOf(newest.Created.Add(-RunningWindow))
	}
	if s.backups, err = s.c.listAll(ctx, request); err != nil {
		return err
	}
	// Backups may have come or gone since newest was found.
	switch at := slices.IndexFunc(s.backups, func(l *Listing) bool { return l.ID == newest.ID }); {
	case at < 0:
		s.backups = append(s.backups, newest)
	case s.options.Stream == "":
		s.backups, newest = s.backups[:at+1], s.backups[at]
	default:
		newest = s.backups[at]
	}
	s.nameOlderJobs(ctx)
	s.lines, s.chosen = LinesOf(s.backups), newest
	if narrows {
		if s.chosen, err = s.newestTakenIn(ctx); err != nil {
			return err
		}
	}
	s.line = s.lines.Of(s.chosen)
	s.describeLines(ctx)
	if s.fullest {
		line := s.lines.fullest(s.line, s.chosen.Created)
		if s.fullest = line != nil; s.fullest {
			s.line, s.chosen = line, line.Last
		}
	}
	return nil
}

// nameOlderJobs reads the jobs' names from the labels of records below level 4, where the choice may rest on them.
// The series of such a stream does not yet depend on its job.
func (s *survey) nameOlderJobs(ctx context.Context) {
	older := slices.DeleteFunc(slices.Clone(s.backups), func(l *Listing) bool { return !l.JobUnknown || s.options.Job == "" && l.Files > 1 })
	s.c.addDetails(ctx, older)
	for _, l := range older {
		if l.Details != nil && l.Details.isStream() {
			l.streamJob = l.Job
		}
	}
	correctShrinkage(s.backups)
}

// describeLines adds details to the last backups of the recent lines, if there are several.
func (s *survey) describeLines(ctx context.Context) {
	others := s.recentOthers()
	if len(others) == 0 {
		return
	}
	lines := append(others[:min(len(others), maxOthers)], s.line)
	listings := []*Listing{s.chosen}
	for _, line := range lines {
		listings = append(listings, line.Last)
	}
	s.c.addDetails(ctx, slices.DeleteFunc(listings, func(l *Listing) bool { return l.Details != nil }))
	for _, line := range lines {
		line.Job = cmp.Or(line.Last.Job, line.Job)
	}
}

// recentOthers returns the other lines that ran within RunningWindow before the chosen backup, or since, the newest first.
func (s *survey) recentOthers() []*Line {
	others := slices.DeleteFunc(s.lines.All(), func(line *Line) bool { return line == s.line || !line.isRecent(s.chosen.Created) })
	slices.Reverse(others)
	return others
}

// newestTakenIn fails as NotFound if options.Job or saved leave nothing.
func (s *survey) newestTakenIn(ctx context.Context) (*Listing, error) {
	backups, err := s.ofJob()
	if err != nil {
		return nil, err
	}
	var newest *Listing
	if s.saved != "" {
		newest, err = s.c.newestThatSaved(ctx, backups, s.saved)
	} else if len(backups) > 0 {
		newest = backups[len(backups)-1]
	}
	switch {
	case KindOf(err) == Denied && s.saved == s.options.Job:
		return nil, vault.Errorf(Denied, "no backup of source %q is known to be of a job named %.200q, and only a credential that may restore "+
			`can choose by a path, or by a name from before "upgrade finish": give an ID; it has %s`, s.chosen.Source, s.options.Job, s.describeJobs(ctx))
	case newest == nil && err == nil:
		return nil, s.errNoSuchJob(ctx)
	}
	return newest, err
}

// ofJob returns the backups that options.Job takes in. If that can only be a path or a stream, it sets saved instead.
func (s *survey) ofJob() ([]*Listing, error) {
	job := s.options.Job
	only := func(keep func(*Listing) bool) []*Listing {
		return slices.DeleteFunc(slices.Clone(s.backups), func(l *Listing) bool { return !keep(l) })
	}
	if job == "" {
		return s.backups, nil
	}
	if named := only(func(l *Listing) bool { return l.Job == job }); len(named) > 0 {
		s.name = job
		return named, nil
	}
	if s.fullest = job == FullestJob; s.fullest {
		return s.backups, nil
	}
	switch byID := only(func(l *Listing) bool { return startsID(job, l.ID) }); {
	case len(byID) > 1:
		return nil, vault.Errorf(Invalid, "several backups start with %s: give more of the ID", job)
	case len(byID) == 1:
		s.oneLine = true
		return only(byID[0].SameLine), nil
	case s.saved != "":
		return nil, nil
	}
	s.saved = cmp.Or(strings.TrimRight(job, "/"), job)
	return s.backups, nil
}

// startsID asks for more digits than an ID in its own place needs, since a mistyped name such as "db01" is hexadecimal too.
func startsID(text string, id BackupID) bool {
	return len(text) >= 2*minIDPrefix && strings.HasPrefix(id.String(), strings.ToLower(text))
}

func (s *survey) errNoSuchJob(ctx context.Context) error {
	wanted := fmt.Sprintf("of %q", s.saved)
	if job := s.options.Job; s.saved == "" || !s.namesJob() && !s.fullest && job != "" {
		wanted = fmt.Sprintf("of the job %.200q", job)
	}
	if !s.options.At.IsZero() {
		wanted += " by then"
	}
	return vault.Errorf(NotFound, "no such backup: source %q has none %s%s; it has %s", s.chosen.Source, wanted, s.c.unheardNote(), s.describeJobs(ctx))
}

// describeJobs names the newest backup of each current job, when none could be chosen.
func (s *survey) describeJobs(ctx context.Context) string {
	s.line = s.lines.Of(s.chosen)
	s.describeLines(ctx)
	return DescribeAll(lastBackups(append([]*Line{s.line}, s.current()...)))
}

// isOfJob reports whether options.Job takes in another line than the chosen one.
func (s *survey) isOfJob(line *Line) bool {
	switch {
	case s.name != "":
		return line.Job == s.name
	case s.fullest:
		return !line.Last.SameSeries(s.chosen)
	}
	return !s.oneLine
}

// takesIn is isOfJob with saved.
func (s *survey) takesIn(ctx context.Context, line *Line) (_ bool, err error) {
	if !s.isOfJob(line) || s.saved == "" {
		return s.isOfJob(line), nil
	}
	details := line.Last.Details
	if details == nil {
		details, err = s.c.detailsOf(ctx, line.Last)
	}
	if KindOf(err) == Damaged { // a choice by what was saved needs nothing of a series that is lost
		details, err = s.c.siblingDetails(ctx, s.backups, line.Last), nil
	}
	if err != nil || details == nil || !details.names(s.saved) {
		return false, err
	}
	err = s.c.dropKeptTop(ctx, line.Last, details)
	return err == nil && details.names(s.saved), err
}

// current returns the other lines that are recent and have not plainly been replaced, the newest first.
func (s *survey) current() []*Line {
	others := s.recentOthers()
	return slices.DeleteFunc(others[:min(len(others), maxOthers)], func(line *Line) bool {
		return s.lines.isReplaced(line) && !s.lines.mayOutlive(line, s.line)
	})
}

// matching returns those of some lines that the options may take in, by the details that are at hand.
func (s *survey) matching(lines []*Line) []*Line {
	return slices.DeleteFunc(slices.Clone(lines), func(line *Line) bool {
		details := line.Last.Details
		return !s.isOfJob(line) || s.saved != "" && details != nil && !details.names(s.saved)
	})
}

func lastBackups(lines []*Line) (backups []*Listing) {
	for _, line := range lines {
		backups = append(backups, line.Last)
	}
	return backups
}

// choose follows read.
func (s *survey) choose(ctx context.Context) (*Choice, error) {
	current := s.current()
	choice := &Choice{Backup: s.chosen, Others: lastBackups(current), Matching: lastBackups(s.matching(current))}
	since := cmp.Or(s.options.AlarmsSince, s.newest().Created.Add(-policy.AlarmWindow))
	alarms := alarmsAmong(s.backups, s.lines, since)
	if s.options.mustBeOneJob() {
		if err := s.checkOneJob(ctx, alarms); err != nil {
			return nil, err
		}
	}
	if s.options.Normal {
		var err error
		if choice.Backup, choice.Later, err = alarms.choose(s.line); err != nil {
			return nil, err
		}
		if choice.Backup == nil {
			return nil, s.errNoNormal(choice.Later)
		}
		choice.Doubt = alarms.doubt
	}
	choice.Fuller = s.fullerThan(choice.Backup)
	return choice, nil
}

func (s *survey) errNoNormal(later *Listing) error {
	advice := ""
	if later != nil {
		advice = fmt.Sprintf("; backup %s came before the alarm, but after the last one that is known to be good", later.ID)
	}
	return vault.Errorf(NotFound, "no such backup: source %q has no normal one left%s%s", s.chosen.Source, s.c.unheardNote(), advice)
}

// checkOneJob fails with a *JobsError if the options take in a rival of the chosen line.
func (s *survey) checkOneJob(ctx context.Context, alarms alarms) error {
	for _, rival := range s.lines.rivals(s.line, s.chosen.Created) {
		if s.inPlan && rival.Last.Independent { // see checkOneName
			continue
		}
		switch takenIn, err := s.takesIn(ctx, rival); {
		case err != nil:
			return err
		case takenIn:
			return s.errJobs(rival, alarms)
		}
	}
	return s.checkToldApart()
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
	return vault.Errorf(Invalid, `source %q may have several jobs that save one name, so give one of these IDs: %s; the jobs of backups `+
		`from before "upgrade finish" are in their labels, which only a credential that may restore can read`, s.chosen.Source, DescribeAll(recent))
}

// errJobs names the chosen line, a rival, and the other current lines that the options may take in.
func (s *survey) errJobs(rival *Line, alarms alarms) error {
	others := slices.DeleteFunc(s.matching(s.current()), func(line *Line) bool { return line == rival })
	refusal := &JobsError{Source: s.chosen.Source, normal: s.options.Normal, inPlan: s.inPlan}
	for _, line := range append([]*Line{s.line, rival}, others...) {
		job := JobChoice{Newest: line.Last, Backup: line.Last}
		if s.options.Normal {
			job.Backup = alarms.normalOf(line)
		}
		refusal.Jobs = append(refusal.Jobs, job)
	}
	return refusal
}

// fullerThan returns a recent earlier backup of the same paths that may have something which chosen leaves out, or nil.
// That is the last such one, unless an earlier one leaves out less still.
func (s *survey) fullerThan(chosen *Listing) (fuller *Listing) {
	for _, l := range slices.Backward(s.backups) {
		age := chosen.Created.Sub(l.Created)
		if age < 0 || age > RunningWindow || !l.SameSeries(chosen) || chosen.omits.Within(l.omits) {
			continue
		}
		if fuller == nil || l.omits.Within(fuller.omits) && !fuller.omits.Within(l.omits) {
			fuller = l
		}
	}
	return fuller
}
