package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/client/recovery"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// lookupsAtOnce bounds the calls that choose a recovery's backups.
const lookupsAtOnce = 32

// task is one source's part in a recovery.
type task struct {
	RecoveredSource
	step    *RecoveryStep
	order   int // of its step
	key     string
	place   recovery.Place // as the journals spell it
	earlier recovery.Stage // by the journal
	// elsewhere is where the source came back to, by a link that has since been turned to this place.
	elsewhere    string
	withoutCases bool
}

func (t *task) fail(err error) { t.State, t.Err = NotRecovered, err }

// tasksOf finds the plan's sources. One that is named goes by the steps that name it. Any
// other goes by the first critical step whose pattern matches, or else by the first of any.
func (c *Client) tasksOf(ctx context.Context, plan *RecoveryPlan, only []string, unheard *unheardSites) (tasks []*task, err error) {
	taken := map[string][]string{} // for each source, the Part of its steps
	add := func(i int, source string) *task {
		step := &plan.Steps[i]
		t := &task{RecoveredSource: RecoveredSource{Source: source, Dest: step.Destination(source), Critical: step.Critical, State: Waiting}, step: step, order: i, key: step.Key(source)}
		taken[source], tasks = append(taken[source], step.Part()), append(tasks, t)
		return t
	}
	for i, step := range plan.Steps {
		if err := step.Check(); err != nil {
			return nil, vault.Errorf(Invalid, "step %d of the plan: %v", i+1, err)
		}
		for _, name := range step.Sources {
			if !api.IsSourcePattern(name) && (only == nil || slices.Contains(only, name)) {
				add(i, name)
			}
		}
	}
	for _, critical := range []bool{true, false} {
		for i, step := range plan.Steps {
			for _, pattern := range step.Sources {
				if step.Critical != critical || !api.IsSourcePattern(pattern) {
					continue
				}
				names, err := c.sourcesLike(ctx, pattern, only, unheard)
				if err != nil {
					return nil, err
				}
				if len(names) == 0 && only == nil {
					t := add(i, pattern)
					t.Dest = ""
					t.fail(vault.Errorf(NotFound, "no source that has a backup matches"))
				}
				for _, name := range names {
					if isLeft(taken[name], step.Part()) {
						add(i, name)
					}
				}
			}
		}
	}
	if at := slices.IndexFunc(only, func(name string) bool { return taken[name] == nil }); at >= 0 {
		return nil, vault.Errorf(Invalid, "the plan has no step for source %q", only[at])
	}
	if len(tasks) == 0 {
		return nil, vault.Errorf(Invalid, "the plan has no steps")
	}
	return tasks, nil
}

// isLeft reports whether a pattern's step still has a part in a source, of which other steps take some things.
func isLeft(taken []string, part string) bool {
	return len(taken) == 0 || part != "" && !slices.Contains(taken, "") && !slices.Contains(taken, part)
}

func (c *Client) sourcesLike(ctx context.Context, pattern string, among []string, unheard *unheardSites) ([]string, error) {
	if among != nil {
		return slices.DeleteFunc(slices.Clone(among), func(name string) bool { return name != pattern && !api.MatchSource(pattern, name) }), nil
	}
	names := map[string]bool{}
	// A listing takes the name before the pattern. A plan means both.
	for _, request := range []*api.ListRequest{{SourcePattern: pattern}, {Source: pattern}} {
		for l := range c.parkedAtBothSites(ctx, request, unheard) {
			names[l.Source] = true
		}
		for l, err := range c.list(ctx, request) {
			if err != nil {
				return nil, fmt.Errorf("find the sources that match %q: %w", pattern, err)
			}
			names[l.Source] = true
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

// checkApart refuses two restores into one folder, or into one and another under it.
func checkApart(tasks []*task) error {
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return t.Dest == "" })
	folders := make([]string, len(tasks))
	for i, t := range tasks {
		folders[i] = t.Dest
	}
	outer, inner, found := recovery.Overlap(folders)
	if !found {
		return nil
	}
	return vault.Errorf(Invalid, "sources %q and %q would both write to %s: put %s in \"to\", or run each on its own machine with --only",
		tasks[outer].Source, tasks[inner].Source, tasks[inner].Dest, recovery.SourceMark)
}

// chooseBackups keeps to the choices of earlier tries, and puts the tasks in the order in which they run.
func (c *Client) chooseBackups(ctx context.Context, tasks []*task, journal *recovery.Journal) {
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for _, t := range tasks {
		if t.State == Waiting {
			lookups.Go(func() error { c.chooseBackup(ctx, t, journal); return nil })
		}
	}
	_ = lookups.Wait()
	// Within a step the largest go first, so that none of them is left to run alone at the end.
	slices.SortStableFunc(tasks, func(a, b *task) int {
		if a.Critical != b.Critical {
			return map[bool]int{true: -1, false: 1}[a.Critical]
		}
		return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(b.Total, a.Total))
	})
}

// chooseAnew notes its choice in the journal. In place of one that has gone, it takes none that the first try could not have taken.
func (c *Client) chooseAnew(ctx context.Context, t *task, journal *recovery.Journal) (*Listing, error) {
	step := t.step
	at, again := journal.Horizon(step.ChoiceKey(t.Source))
	if !again {
		at = step.At
	}
	choice, newest, err := c.chooseFor(ctx, t, choose.Request{At: at, OneJob: true, Normal: step.LastNormal})
	if KindOf(err) == NotFound {
		return nil, c.explainNoBackup(ctx, t, again, err)
	} else if err != nil {
		return nil, err
	}
	if err := c.checkOneName(ctx, choice.Newest, choice.Filter); err != nil {
		return nil, err
	}
	if step.Overwrite || step.Delete {
		if err := c.checkRollback(ctx, choice.Backup, choice.Filter, t.Dest, step.Paths); err != nil {
			return nil, err
		}
	}
	t.noteOthers(choice)
	if !step.LastNormal {
		t.Parked = c.NewerParked(ctx, choice.Backup, step.At)
	}
	if !again {
		journal.NoteHorizon(step.ChoiceKey(t.Source), newest.Created)
	}
	t.noteChoice(journal, choice.Backup.ID, recovery.Chosen)
	return choice.Backup, nil
}

// chooseFor adds the filters of a task's step to a request. It also returns the source's newest backup by the request's time.
func (c *Client) chooseFor(ctx context.Context, t *task, request choose.Request) (_ *choose.Outcome, newest *Listing, err error) {
	request.Job, request.Saved, request.AlarmsSince, request.InPlan = t.step.Job, t.step.Saved, t.step.AlarmsSince, true
	if newest, err = c.newestOfAnyJob(ctx, NewestOptions{Source: t.Source, At: request.At, Job: request.Job}); err != nil {
		return nil, nil, err
	}
	choice, err := c.chooseUpTo(ctx, newest, request)
	return choice, newest, err
}

func (c *Client) explainNoBackup(ctx context.Context, t *task, again bool, err error) error {
	if again {
		return fmt.Errorf(`%w; the one that an earlier try chose has gone: to take a newer one, give a later "at"`, err)
	}
	for l := range c.parkedAtBothSites(ctx, &api.ListRequest{Source: t.Source}, new(unheardSites)) {
		t.Parked = l
	}
	if t.Parked != nil {
		return fmt.Errorf("%w; its backup %s is only parked, and can be restored by that ID", err, t.Parked.ID)
	}
	return err
}

// noteOthers keeps what else the source has saved lately that the step takes in, although that is no running job.
func (t *task) noteOthers(choice *choose.Outcome) {
	t.Fuller = choice.Fuller
	for _, other := range choice.Beside {
		if details := other.Details; details != nil && !slices.Contains(t.Omitted, details.Top) {
			t.Omitted = append(t.Omitted, details.Top)
		}
		t.Beside = cmp.Or(t.Beside, other)
	}
}

func (c *Client) chooseBackup(ctx context.Context, t *task, journal *recovery.Journal) {
	var err error
	journal.Want(t.place.Key(), t.place.PathsKey(t.step.Paths), t.place.WithoutCasesKey())
	journal.AdoptChoice(t.Source, t.step.ChoiceKey(t.Source))
	record, known := journal.Own(t.key)
	if choice, made := journal.Own(t.step.ChoiceKey(t.Source)); made && !known { // the step has been mended
		record, known = recovery.Record{Backup: choice.Backup, Stage: recovery.Chosen}, true
	} else if known && !made { // as in a journal of 0.4.0
		journal.Note(t.step.ChoiceKey(t.Source), recovery.Record{Backup: record.Backup, Stage: recovery.Chosen})
	}
	if t.earlier = record.Stage; !known {
		t.Backup, err = c.chooseAnew(ctx, t, journal)
	} else if t.Backup, err = c.Describe(ctx, record.Backup); err == nil {
		// This is only for the notes: the first try has judged the choice.
		if choice, _, err := c.chooseFor(ctx, t, choose.Request{At: t.Backup.Created}); err == nil {
			t.noteOthers(choice)
		}
	} else if KindOf(err) == NotFound && record.Stage == recovery.Done {
		t.Backup, err = &Listing{ID: record.Backup, Source: t.Source}, nil
	} else if KindOf(err) == NotFound {
		t.noteChoice(journal, record.Backup, recovery.Dropped)
		err = fmt.Errorf("%w; the next try chooses another", cmp.Or(c.DiscardErased(ctx, t.Dest), err))
	}
	if err != nil {
		t.fail(err)
		return
	}
	if len(t.step.Paths) == 0 {
		t.Total = t.Backup.LogicalBytes
	}
	if t.Earlier, err = c.isBack(ctx, t, journal); err != nil {
		t.fail(err)
	} else if t.Earlier {
		t.State, t.Done = Recovered, t.Total
	}
}
