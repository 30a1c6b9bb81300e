// Package recovery reads the plan of a recovery, and remembers how far one has come.
// It accepts only a plan that says one thing, and names each mistake by its line.
package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/planfile"
)

const (
	// SourceMark stands for the source's name in a destination.
	SourceMark = "{source}"
	// MaxParallel bounds the restores that run at once.
	MaxParallel = 256
	// maxNames bounds a plan's sources and paths, which YAML's aliases can multiply.
	maxNames = 100_000
)

var (
	errNoOffset = errors.New("each machine would read that in its own time zone: give a time and its offset, as in 2027-01-04 18:00+01:00")
	// farZone is one that no machine is in.
	farZone = time.FixedZone("", 1)
)

// Plan says what to bring back, and where.
type Plan struct {
	// Name is what reports call it.
	Name string
	// Deadline is the time within which the critical sources must be back, or all if none is. 0 means an hour.
	Deadline time.Duration
	// Parallel is how many restores run at once. 0 means 8.
	Parallel int
	Steps    []Step

	file string // if it was read from one
}

// Step is some sources that are restored alike.
type Step struct {
	// Sources are names, or globs with *, ?, [a-z] and {a,b}.
	Sources []string
	// To is an absolute path, in which {source} stands for the source's name.
	To string
	// Saved, if set, leaves out all but the backups that name this path or stream. It may be a glob.
	Saved string
	// Job, if set, leaves out the backups of other jobs. It is read as in client.NewestOptions.
	Job string
	// At, if set, leaves out the backups made after it.
	At time.Time
	// LastNormal takes each source's last backup before any unusual one since AlarmsSince, which may be zero.
	LastNormal  bool
	AlarmsSince time.Time
	// Critical sources come back before all others.
	// It gains an earlier return for these sources (see restore's --critical). Off, since they hold up the rest. Turn it on when a few
	// sources matter most. See journal/restore-storm.md.
	Critical bool
	// The rest are as for one restore. Each switch gains, and is off for, what the comment on restore's flag says,
	// and is turned on at the same times. See journal/outage-day.md.
	Paths                            []string
	Overwrite, Delete, NumericOwners bool

	// at is At as it was written, which for "36h ago" stays the same from try to try.
	at string
	// alarmsSince is AlarmsSince as it was written.
	alarmsSince string
}

// Part names the part of a source's backups that the step takes in. It is empty for all of them.
func (s *Step) Part() string {
	if s.Job == "" {
		return s.Saved
	}
	return fmt.Sprintf("%s by the job %q", s.Saved, s.Job)
}

// Destination returns a source's folder. Whatever the name is, it makes one part of the path.
func (s *Step) Destination(source string) string {
	var name strings.Builder
	for i, b := range []byte(source) {
		if strings.IndexByte(`%/\:`, b) >= 0 || i == 0 && b == '.' {
			fmt.Fprintf(&name, "%%%02X", b)
		} else {
			name.WriteByte(b)
		}
	}
	return filepath.Clean(strings.ReplaceAll(s.To, SourceMark, name.String()))
}

// Read reads a plan's file.
func Read(file string) (*Plan, error) {
	plan, err := planfile.Read(file, func(raw []byte) (*Plan, error) { return parse(raw, time.Now()) })
	if err == nil {
		plan.Name = filepath.Base(file)
		plan.file, err = filepath.Abs(file)
	}
	return plan, err
}

type readers = map[string]func(*yaml.Node) error

type parser struct {
	now   time.Time
	names int
}

func parse(raw []byte, now time.Time) (*Plan, error) {
	top, err := planfile.Parse(raw)
	if err != nil {
		return nil, err
	}
	p, plan := &parser{now: now}, new(Plan)
	var steps *yaml.Node
	var usual Step
	err = planfile.Fields(top, readers{
		"restore": func(n *yaml.Node) error { steps = n; return nil },
		"at":      p.readTime(&usual),
		"deadline": planfile.Text(func(text string) error {
			if err := (*human.Duration)(&plan.Deadline).Set(text); err != nil || plan.Deadline > 0 {
				return err
			}
			return errors.New("the deadline cannot be zero")
		}),
		"parallel": planfile.Text(func(text string) (err error) {
			if plan.Parallel, err = strconv.Atoi(text); err != nil || plan.Parallel < 1 || plan.Parallel > MaxParallel {
				return fmt.Errorf("give a number from 1 to %d", MaxParallel)
			}
			return nil
		}),
	})
	if err != nil {
		return nil, err
	}
	if steps == nil || steps.Kind != yaml.SequenceNode || len(steps.Content) == 0 {
		return nil, planfile.Wrong(top, `the plan needs "restore", a list of steps, each with "sources" and "to"`)
	}
	for _, entry := range steps.Content {
		step, err := p.readStep(planfile.Resolve(entry), usual)
		if err != nil {
			return nil, err
		}
		plan.Steps = append(plan.Steps, step)
	}
	return plan, nil
}

func (p *parser) readStep(entry *yaml.Node, s Step) (Step, error) {
	mayOverwrite := true
	overwrite := func(n *yaml.Node) error {
		err := planfile.Switch(&s.Overwrite)(n)
		mayOverwrite = s.Overwrite
		return err
	}
	err := planfile.Fields(entry, readers{
		"sources": p.readList(&s.Sources, checkSource), "paths": p.readList(&s.Paths, func(string) error { return nil }),
		"to":       planfile.Text(func(text string) error { s.To = text; return checkDestination(text) }),
		"at":       p.readTime(&s),
		"saved":    planfile.Text(func(text string) error { s.Saved = path.Clean(text); return nil }),
		"job":      planfile.Text(func(text string) error { s.Job = text; return nil }),
		"critical": planfile.Switch(&s.Critical), "overwrite": overwrite, "delete": planfile.Switch(&s.Delete),
		"numeric-owner": planfile.Switch(&s.NumericOwners),
	})
	if err == nil && s.Delete && !mayOverwrite {
		err = planfile.Wrong(entry, `"delete" overwrites too, and cannot stand beside "overwrite: false"`)
	}
	if err == nil {
		if err = s.Check(); err != nil {
			err = planfile.Wrong(entry, "%v", err)
		}
	}
	return s, err
}

// Check refuses a step that cannot be run.
func (s *Step) Check() error {
	if len(s.Sources) == 0 || s.To == "" {
		return errors.New(`a step needs "sources" and "to"`)
	}
	for _, source := range s.Sources {
		if err := checkSource(source); err != nil {
			return fmt.Errorf("%q: %w", source, err)
		}
	}
	return checkDestination(s.To)
}

func checkSource(text string) error {
	switch {
	case text == "":
		return errors.New("a source's name is empty")
	case strings.Contains(text, ", ") || strings.Contains(text, "; ") || strings.Contains(text, " - "):
		return errors.New("several sources go in a list, such as [web1, web2]")
	case api.IsSourcePattern(text):
		return api.CheckSourcePattern(text)
	}
	return nil
}

func checkDestination(text string) error {
	if !filepath.IsAbs(text) || strings.ContainsAny(strings.ReplaceAll(text, SourceMark, ""), "{}$*") || strings.Contains(text, "$"+SourceMark) {
		return fmt.Errorf(`"to" is an absolute path, in which only %s is filled in`, SourceMark)
	}
	return nil
}

func (p *parser) readList(into *[]string, check func(string) error) func(*yaml.Node) error {
	return func(n *yaml.Node) error {
		if p.names += max(len(n.Content), 1); p.names > maxNames {
			return planfile.Wrong(n, "a plan has at most %d sources and paths", maxNames)
		}
		return planfile.List(into, check)(n)
	}
}

func (p *parser) readTime(into *Step) func(*yaml.Node) error {
	return planfile.Text(func(text string) error {
		moment, err := human.ParseMoment(text, p.now)
		if err != nil {
			return err
		}
		// A plan is run on many machines, and a new one is often on UTC.
		elsewhere, err := human.ParseMoment(text, p.now.In(farZone))
		if err != nil || !elsewhere.Last.Equal(moment.Last) {
			return errNoOffset
		}
		into.At, into.at = moment.Last, text
		return nil
	})
}

// SetTime gives every step the same point in time, as it was written and as that was read.
func (p *Plan) SetTime(written string, at time.Time) {
	for i := range p.Steps {
		p.Steps[i].At, p.Steps[i].at = at, written
	}
}

// SetJob gives a job to each step that names none.
func (p *Plan) SetJob(job string) {
	for i := range p.Steps {
		p.Steps[i].Job = cmp.Or(p.Steps[i].Job, job)
	}
}

// SetLastNormal has every step take the last normal backups. The time is given as for SetTime, and may be empty.
func (p *Plan) SetLastNormal(written string, alarmsSince time.Time) {
	for i := range p.Steps {
		p.Steps[i].LastNormal, p.Steps[i].AlarmsSince, p.Steps[i].alarmsSince = true, alarmsSince, written
	}
}
