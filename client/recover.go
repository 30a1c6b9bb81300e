package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/recovery"
	"github.com/lockvault/lockvault/internal/client/restore"
)

const (
	defaultDeadline = time.Hour
	defaultParallel = 8
	// A source is tried this often while the cluster is unavailable. Each try resumes the last.
	recoveryTries, recoveryPause = 3, time.Second
	progressEvery                = time.Second
)

type (
	// RecoveryPlan says what to bring back, and where.
	RecoveryPlan = recovery.Plan
	// RecoveryStep is some sources that are restored alike.
	RecoveryStep = recovery.Step
)

// ReadRecoveryPlan reads a plan's YAML file.
func ReadRecoveryPlan(file string) (_ *RecoveryPlan, failure error) {
	defer giveKind(&failure)
	return recovery.Read(file)
}

// RecoveryState is how far one source has come.
type RecoveryState string

// The states. A source that an interruption has stopped is Waiting again.
const (
	Waiting      RecoveryState = "waiting"
	Running      RecoveryState = "running"
	Recovered    RecoveryState = "done"
	NotRecovered RecoveryState = "failed"
)

// RecoveredSource is one source's part in a recovery.
type RecoveredSource struct {
	Source, Dest string
	Critical     bool
	Backup       *Listing // nil if there is none
	State        RecoveryState
	Err          error // with NotRecovered
	// Beside is a recent backup of other paths, and Parked a newer one that is not saved yet. Neither is restored.
	Beside, Parked *Listing
	// Fuller is a recent backup of the same paths that may have what Backup leaves out, as a full job's does beside a quick one's.
	Fuller *Listing
	// Omitted holds the tops of Beside and of the other such backups.
	Omitted []string
	// Earlier means that an earlier try has recovered it.
	Earlier bool
	// Done and Total count bytes. Total is 0 until the end if only some paths are restored.
	Done, Total uint64
	Took        time.Duration
	Restored    Restored
	// OpenCases are the open erasure requests that cover some of what was restored, if those could be reached.
	OpenCases []string
	// LeftOut counts the files that WithoutCases has left out.
	LeftOut uint64
	// CasesUnknown says why they could not be.
	CasesUnknown error
}

// Recovery is the state of a recovery or a rehearsal.
type Recovery struct {
	// Sources are in the order in which they start.
	Sources []RecoveredSource
	// Took is the time so far, and DueTook that until the sources which the deadline covers had ended.
	Took, DueTook, Deadline time.Duration
	// Left is the time that the rest would take at the rate so far, or 0 if that is not known.
	Left time.Duration
	// Unremembered says why the journal could not be kept.
	Unremembered error
	// Unsearched says why a site that answers could not list its parked backups. A pattern may then have missed a source that has no others.
	Unsearched error
}

// RecoverOptions adjust Recover and Rehearse. The functions are never called at the same time.
type RecoverOptions struct {
	// Only, if set, names the sources whose part of the plan is run. A credential for one source runs only its part.
	Only []string
	// Journal is the file through which the same call carries on after an interruption. It goes when all is back.
	Journal string
	// OtherJournals is the folder with those of other recoveries on this machine, and no other files. A source that one of them has brought back is passed over by all.
	OtherJournals string
	// WithoutCases is as in ReadOptions. A source for which it cannot be told which files those are is not recovered.
	WithoutCases bool
	// Restart forgets all earlier tries.
	Restart bool
	// Confirm is as in RestoreOptions, for a step with Delete.
	Confirm func(RecoveredSource) error
	// AnyFolder is as in RestoreOptions.
	AnyFolder bool
	// Progress is called once the backups are chosen, and then every second.
	Progress func(*Recovery)
	// Ended gets each source once it is back, or has failed.
	Ended func(RecoveredSource)
	// Missed gets each path that could not be restored.
	Missed func(source, path string, why error)
}

// recoverer runs one recovery's tasks.
type recoverer struct {
	RecoverOptions
	plan    *RecoveryPlan
	tasks   []*task
	journal *recovery.Journal
	began   time.Time
	unheard unheardSites

	mu      sync.Mutex // guards the tasks and the functions of RecoverOptions
	dueTook time.Duration
}

// Recover restores all that a plan names, the critical sources first. One source's failure
// stops no other. Unless the plan itself is refused, it returns the state of each, and an error
// if any is not back: of the failures' kind if they share one.
func (c *Client) Recover(ctx context.Context, plan *RecoveryPlan, options RecoverOptions) (_ *Recovery, failure error) {
	defer giveKind(&failure)
	r, err := c.newRecoverer(ctx, plan, options)
	if err == nil {
		err = checkApart(r.tasks)
	}
	if err != nil {
		return nil, err
	}
	r.journal = recovery.OpenJournal(options.Journal)
	if options.Restart {
		if err := r.journal.Forget(); err != nil {
			return nil, fmt.Errorf("forget the earlier tries: %w", errors.Join(err, r.journal.Close(false)))
		}
	}
	if err := r.journal.Bind(c.cluster.Map().ClusterId); err != nil {
		return nil, errors.Join(err, r.journal.Close(false))
	}
	r.journal.Share(options.OtherJournals, plan, r.Only, !options.Restart)
	r.namePlaces(ctx)
	c.chooseBackups(ctx, r.tasks, r.journal)
	if options.Restart {
		r.journal.Supersede()
	}
	result, err := r.run(ctx, func(t *task) (Restored, error) { return r.restoreUnlessBack(ctx, c, t) })
	if err == nil && r.Only == nil {
		r.journal.Supersede()
	}
	result.Unremembered, result.Unsearched = r.journal.Close(err == nil), r.unheard.failed
	return result, err
}

func (c *Client) newRecoverer(ctx context.Context, plan *RecoveryPlan, options RecoverOptions) (r *recoverer, err error) {
	if plan.Parallel < 0 || plan.Parallel > recovery.MaxParallel || plan.Deadline < 0 {
		return nil, vault.Errorf(Invalid, "a plan runs up to %d restores at once, and its deadline is not negative", recovery.MaxParallel)
	}
	if len(options.Only) == 0 {
		options.Only = nil
		if self, err := c.config.Identity(); err == nil && !self.RestoresAll() && c.OwnSource() != "" {
			options.Only = []string{c.OwnSource()}
		}
	}
	r = &recoverer{RecoverOptions: options, plan: plan, began: time.Now()}
	r.tasks, err = c.tasksOf(ctx, plan, options.Only, &r.unheard)
	for _, t := range r.tasks {
		t.withoutCases = options.WithoutCases
	}
	return r, err
}

// run starts no other source until the critical ones have ended: they would share this machine's disks and link.
func (r *recoverer) run(ctx context.Context, work func(*task) (Restored, error)) (*Recovery, error) {
	ended := make(chan struct{})
	var watching sync.WaitGroup
	r.report()
	watching.Go(func() {
		for ticks := time.Tick(progressEvery); ; r.report() {
			select {
			case <-ticks:
			case <-ended:
				return
			}
		}
	})
	due := slices.IndexFunc(r.tasks, func(t *task) bool { return t.Critical != r.tasks[0].Critical })
	if due < 0 {
		due = len(r.tasks)
	}
	r.runAll(ctx, r.tasks[:due], work)
	r.locked(func() { r.dueTook = time.Since(r.began) })
	r.runAll(ctx, r.tasks[due:], work)
	close(ended)
	watching.Wait()
	return r.state(), r.verdict(ctx)
}

func (r *recoverer) locked(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *recoverer) report() {
	if r.Progress != nil {
		r.locked(func() { r.Progress(r.state()) })
	}
}

func (r *recoverer) runAll(ctx context.Context, tasks []*task, work func(*task) (Restored, error)) {
	var running errgroup.Group
	running.SetLimit(cmp.Or(r.plan.Parallel, defaultParallel))
	for _, t := range tasks {
		if t.State == Waiting && ctx.Err() == nil {
			running.Go(func() error { r.runOne(ctx, t, work); return nil })
		}
	}
	_ = running.Wait()
}

func (r *recoverer) runOne(ctx context.Context, t *task, work func(*task) (Restored, error)) {
	began := time.Now()
	r.locked(func() { t.State = Running })
	restored, err := work(t)
	for try := 1; try < recoveryTries && vault.Transient(err) && pace.Sleep(ctx, recoveryPause); try++ {
		restored, err = work(t)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch t.Took, t.Restored = time.Since(began), restored; {
	case err == nil:
		t.State, t.Done, t.Total = Recovered, restored.Bytes, restored.Bytes
	case ctx.Err() != nil:
		t.State = Waiting
		return
	default:
		t.fail(err)
		if r.journal != nil && errors.Is(err, ErrPathsMissed) {
			t.notePartly(r.journal)
		}
	}
	if r.Ended != nil {
		r.Ended(t.RecoveredSource)
	}
}

func (r *recoverer) readOptions(t *task) ReadOptions {
	noteFlag := func(opened *Listing) {
		marked := *t.Backup // earlier states that were handed out stay as they are
		marked.Suspect = marked.Suspect || opened.Suspect
		r.locked(func() { t.Backup = &marked })
	}
	leftOut := func(files uint64, _ []string) { r.locked(func() { t.LeftOut = files }) }
	return ReadOptions{Paths: t.step.Paths, Critical: t.Critical, Opened: noteFlag, WithoutCases: r.WithoutCases, LeftOut: leftOut}
}

func (r *recoverer) progressOf(t *task) func(done, total uint64) {
	return func(done, _ uint64) { r.locked(func() { t.Done = done }) }
}

func (r *recoverer) restore(ctx context.Context, c *Client, t *task) (Restored, error) {
	options := RestoreOptions{ReadOptions: r.readOptions(t), Overwrite: t.step.Overwrite, Delete: t.step.Delete, AnyFolder: r.AnyFolder, NumericOwners: t.step.NumericOwners}
	mayBeInUse := t.earlier == recovery.Partly
	if mayBeInUse && options.Delete {
		return Restored{}, errPartlyBack
	}
	options.Overwrite = options.Overwrite && !mayBeInUse
	options.keep = cmp.Or(r.OtherJournals, r.Journal)
	tellOthers := sync.OnceFunc(func() {
		r.journal.NoteBegun(t.Backup.ID, t.place.Key())
		t.noteBegunWithCases(r.journal)
	})
	options.Progress = func(done, total uint64) {
		tellOthers()
		if r.progressOf(t)(done, total); t.earlier != recovery.Begun && !mayBeInUse {
			t.earlier = recovery.Begun
			r.journal.Note(t.key, recovery.Record{Backup: t.Backup.ID, Stage: recovery.Begun})
		}
	}
	if r.Confirm != nil {
		options.Confirm = func() (err error) { r.locked(func() { err = r.Confirm(t.RecoveredSource) }); return err }
	}
	if r.Missed != nil {
		options.Missed = func(path string, why error) { r.locked(func() { r.Missed(t.Source, path, why) }) }
	}
	// Files in a folder that the step does not overwrite can only be an earlier try's.
	isEarlierTrys := !t.step.Overwrite && !t.step.Delete || t.wasBegunWithCases(r.journal)
	mayHaveCases := r.WithoutCases && isEarlierTrys && !restore.IsBlank(t.Dest)
	restored, err := c.Restore(ctx, t.Backup.ID, t.Dest, options)
	if errors.Is(err, restore.ErrNotEmpty) || errors.Is(err, restore.ErrDrives) {
		// An earlier try may have placed all of it without noting that, or all but what it could not read.
		found, would := c.preview(ctx, t.Backup.ID, t.Dest, options)
		hasAll := !would[Replaced] && !would[Added] && found.Files > 0
		toAdjust := hasAll && r.Restart && r.Only != nil && (would[Adjusted] || would[folderAdjusted])
		switch {
		case mayBeInUse && would[Adjusted]: // to adjust a file is to replace it
		case !would[Replaced] && (t.earlier == recovery.Begun || mayBeInUse), toAdjust:
			options.Overwrite, options.onlyAlike, options.onlyAdd = true, !toAdjust, mayBeInUse
			restored, err = c.Restore(ctx, t.Backup.ID, t.Dest, options)
		case hasAll && would[Adjusted] && os.Geteuid() == 0: // another user's restore never gives files their owners
			err = fmt.Errorf("%s has its files, but with other owners, modes, times or attributes: %s", t.Dest, startAfresh)
		case hasAll:
			r.locked(func() { t.Earlier = true })
			restored, err = found, nil
		}
	}
	if errors.Is(err, restore.ErrNotEmpty) && mayBeInUse {
		err = errPartlyBack
	} else if errors.Is(err, restore.ErrNotEmpty) {
		err = fmt.Errorf(`%s holds other files: empty it, or give its step "overwrite: true"`, t.Dest)
	}
	if err == nil && mayHaveCases {
		err = c.checkSameCases(ctx, t, r.journal)
	}
	if err == nil {
		t.noteRestored(r.journal)
	}
	if err == nil && !r.WithoutCases {
		cases, unknown := c.OpenCasesIn(ctx, t.Backup.ID, options.Paths...) // the source is back all the same
		r.locked(func() { t.OpenCases, t.CasesUnknown = cases, unknown })
	}
	return restored, err
}

// folderAdjusted is Adjusted for a folder that differs in more than its time.
const folderAdjusted Action = "folder's metadata"

// preview returns what a restore over dest would do. Unless it can tell, that is to replace.
func (c *Client) preview(ctx context.Context, id BackupID, dest string, options RestoreOptions) (Restored, map[Action]bool) {
	would := map[Action]bool{}
	note := func(action Action, path string) {
		if info, err := os.Lstat(filepath.Join(dest, path)); action == Adjusted && (path == "" || err == nil && info.IsDir()) {
			action = folderAdjusted
		}
		would[action] = true
	}
	found, err := c.Restore(ctx, id, dest, RestoreOptions{
		ReadOptions: options.ReadOptions, NumericOwners: options.NumericOwners, Overwrite: true, DryRun: true, Changed: note, onlyAlike: true,
	})
	would[Replaced] = would[Replaced] || err != nil
	return found, would
}

func (r *recoverer) state() *Recovery {
	s := &Recovery{Took: time.Since(r.began), DueTook: r.dueTook, Deadline: cmp.Or(r.plan.Deadline, defaultDeadline)}
	var done, left uint64
	for _, t := range r.tasks {
		if s.Sources = append(s.Sources, t.RecoveredSource); !t.Earlier {
			done += t.Done
		}
		if t.State == Waiting || t.State == Running {
			left += max(t.Total, t.Done) - t.Done
		}
	}
	if done > 0 {
		s.Left = time.Duration(min(float64(s.Took)*float64(left)/float64(done), 1<<62))
	}
	return s
}

func (r *recoverer) verdict(ctx context.Context) error {
	lacking := slices.DeleteFunc(slices.Clone(r.tasks), func(t *task) bool { return t.State == Recovered })
	if len(lacking) == 0 {
		return nil
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w with %d of %d sources to go", context.Cause(ctx), len(lacking), len(r.tasks))
	}
	first := lacking[0]
	kind := KindOf(first.Err)
	if slices.ContainsFunc(lacking, func(t *task) bool { return KindOf(t.Err) != kind }) {
		kind = Failed
	}
	return vault.Errorf(kind, "%d of %d sources failed, such as %q: %v", len(lacking), len(r.tasks), first.Source, first.Err.Error())
}
