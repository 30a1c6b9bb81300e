// Package choose says which of a source's backups a request means. What it returns passes every filter of the request,
// and a request that overwrites, erases or protects is refused if it leaves a choice between jobs.
//
// It does no I/O and reads no clock. What only a backup's manifest can tell comes through the caller's Reader.
// testdata/choices.txt shows the rules at work.
package choose

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
)

// MaxOthers bounds the lines whose details one choice reads. A source may give every backup a name of its own.
const MaxOthers = 1000

// Request says which backup is wanted. The zero value takes the newest.
type Request struct {
	// At, if set, leaves out the backups made after it.
	At time.Time
	// Job, if set, leaves out other jobs' backups. See resolveJob for what it may be.
	Job string
	// Saved, if set, leaves out the backups that name no such path or stream. It may be a glob.
	Saved string
	// Found, if set, is the newest backup that Saved takes in, as the nodes have found it.
	Found *Listing
	// Normal goes back to before the source's alarms since AlarmsSince, which may be zero. It implies OneJob.
	Normal      bool
	AlarmsSince time.Time
	// OneJob refuses a choice between running jobs.
	OneJob bool
	// Overwrites is OneJob if Job is set. Otherwise the destination says which paths are meant, which the caller checks,
	// and only a choice between jobs of the same paths is refused.
	Overwrites bool
	// InPlan words the refusals for a step of a recovery, and leaves the independent backups to the caller.
	InPlan bool
	// Caveat goes into the error that says there is no such backup.
	Caveat string
}

// Reader tells what is sealed in backups.
type Reader interface {
	// Details returns empty details for a backup that has gone, and fails as Damaged if its key is lost.
	Details(*Listing) (*Details, error)
	// Describe calls SetDetails for those backups whose details can be had.
	Describe([]*Listing)
	// TopIsImplied reports whether a backup's top folder only leads to what was named.
	TopIsImplied(*Listing) (bool, error)
}

// Choice is a backup, with what its source has besides. Each listing has its Details if the credential may read them.
type Choice struct {
	Backup *Listing
	// Others holds the newest backup of each of the source's other jobs, the newest first. A job counts for RunningWindow.
	Others []*Listing
	// Matching holds those of Others that the request takes in too. Backup was chosen over them only for being newer.
	Matching []*Listing
	// OthersUnknown says why those could not be listed.
	OthersUnknown error
	// Fuller is a recent backup of the same paths that may have what Backup leaves out, or nil.
	Fuller *Listing
	// With Normal, Later is a newer backup of the job that also came before the first alarm, but after the one that the alarm was
	// compared with. Doubt is a doubtful backup that made no difference. Either may be nil.
	Later, Doubt *Listing
	// BeforeEdit says that Normal has gone back to when the job had other paths or exclusions.
	BeforeEdit bool
}

// Outcome is a Choice, and what a caller needs to check it further.
type Outcome struct {
	Choice
	// Newest is the newest backup that the request takes in, alarms or not.
	Newest *Listing
	// Beside holds the last backup of each recent line with other paths that the request takes in, running or not.
	Beside []*Listing
	Filter Filter
}

// survey is one look at a source's backups.
type survey struct {
	Request
	reader  Reader
	backups []*Listing // oldest first
	lines   *Lines
	filter  Filter
	// chosen is the newest backup that the filter takes in, and line its line.
	chosen *Listing
	line   *Line
	// details holds what the reader has given, and passed the series of which no backup has what is wanted.
	details map[*Listing]*Details
	passed  map[uint32]bool
}

// Backup chooses among one source's backups, which come oldest first. It fails as NotFound if the request takes in none,
// and with a *JobsError or a *DoubtError, which have the candidates, if only the user can tell which is meant.
func Backup(backups []*Listing, request Request, reader Reader) (*Outcome, error) {
	s, err := newSurvey(backups, request, reader)
	if err != nil {
		return nil, err
	}
	since := cmp.Or(s.AlarmsSince, s.newest().Created.Add(-policy.AlarmWindow))
	alarms := alarmsAmong(s.backups, s.lines, since)
	alarms.admits = s.admitsEarlier
	if err := s.checkOneJob(alarms); err != nil {
		return nil, err
	}
	current := s.current()
	choice := Choice{Backup: s.chosen, Others: lastBackups(current), Matching: lastBackups(s.matching(current))}
	if s.Normal {
		if choice.Backup, choice.Later, err = alarms.choose(s.line); err != nil {
			return nil, err
		}
		if choice.Backup == nil {
			return nil, s.errNoNormal(choice.Later)
		}
		choice.Doubt, choice.BeforeEdit = alarms.doubt, s.lines.Of(choice.Backup) != s.line
	}
	choice.Fuller = s.fullerThan(choice.Backup)
	return &Outcome{Choice: choice, Newest: s.chosen, Beside: s.beside(choice.Backup), Filter: s.filter}, nil
}

// All returns those of one source's backups that a request takes in, oldest first. Of one whose key is lost it may not
// be known what it has saved, and so it is among them.
func All(backups []*Listing, request Request, reader Reader) (taken []*Listing, _ error) {
	s, err := newSurvey(backups, request, reader)
	if err != nil {
		return nil, err
	}
	if s.filter.Saved != "" {
		s.describe(slices.DeleteFunc(slices.Clone(s.backups), func(l *Listing) bool { return s.passed[l.Series] }))
	}
	for _, l := range s.backups {
		admitted, err := s.admits(l)
		isLost := vault.KindOf(err) == vault.Damaged
		if err != nil && !isLost {
			return nil, err
		}
		if admitted || isLost {
			taken = append(taken, l)
		}
	}
	return taken, nil
}

func newSurvey(backups []*Listing, request Request, reader Reader) (_ *survey, err error) {
	s := &survey{Request: request, reader: reader, details: map[*Listing]*Details{}, passed: map[uint32]bool{}}
	s.backups = slices.DeleteFunc(slices.Clone(backups), func(l *Listing) bool { return !s.At.IsZero() && l.Created.After(s.At) })
	if len(s.backups) == 0 {
		return nil, vault.Errorf(vault.NotFound, "no such backup%s", s.Caveat)
	}
	NameOlderJobs(s.backups, s.Job != "", reader)
	s.lines = LinesOf(s.backups)
	if s.filter, err = s.resolveJob(); err != nil {
		return nil, err
	}
	if s.chosen, err = s.newestAdmitted(); err != nil {
		return nil, err
	}
	s.line = s.lines.Of(s.chosen)
	s.describeLines()
	if s.filter.fullest {
		return s, s.takeFullest()
	}
	return s, nil
}

func (s *survey) newest() *Listing { return s.backups[len(s.backups)-1] }

// describe reads the details that some backups still lack, as far as they can be had.
func (s *survey) describe(backups []*Listing) {
	s.reader.Describe(slices.DeleteFunc(backups, func(l *Listing) bool { return l.Details != nil }))
}

// describeLines adds details to the last backups of the recent lines, if there are several.
func (s *survey) describeLines() {
	others := s.recentOthers()
	if len(others) == 0 {
		return
	}
	lines := append(others[:min(len(others), MaxOthers)], s.line)
	s.describe(append(lastBackups(lines), s.chosen))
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

// current returns the other lines that are recent and have not plainly been replaced, the newest first.
func (s *survey) current() []*Line {
	others := s.recentOthers()
	return slices.DeleteFunc(others[:min(len(others), MaxOthers)], func(line *Line) bool {
		return s.lines.isReplaced(line) && !s.lines.mayOutlive(line, s.line)
	})
}

// matching returns those of some lines that the request may take in, by the details that are at hand.
func (s *survey) matching(lines []*Line) []*Line {
	return slices.DeleteFunc(slices.Clone(lines), func(line *Line) bool {
		return !s.isOfJob(line) || !s.filter.mayName(line.Last)
	})
}

func (s *survey) beside(chosen *Listing) []*Listing {
	return slices.DeleteFunc(lastBackups(s.matching(s.recentOthers())), chosen.hasSamePaths)
}

func lastBackups(lines []*Line) (backups []*Listing) {
	for _, line := range lines {
		backups = append(backups, line.Last)
	}
	return backups
}

func (s *survey) errNoNormal(later *Listing) error {
	advice := ""
	if later != nil {
		advice = fmt.Sprintf("; backup %s came before the alarm, but after the last one that is known to be good", later.ID)
	}
	of := ""
	if s.Job != "" || s.Saved != "" || len(s.lines.all) > 1 {
		of = " of that job"
	}
	return vault.Errorf(vault.NotFound, "no such backup: source %q has no normal one left%s%s%s", s.chosen.Source, of, s.Caveat, advice)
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
