package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

const (
	// contents is small, so that sources share chunks and dead chunks are wanted again.
	contents = 40
	// recent is how many of the newest backups officers and readers choose from, so that they collide.
	recent = 4
)

// plan is a backup that a client means to make.
type plan struct {
	source     string
	cell       *cell
	keep, lock time.Duration
	rounds     int
	// quits is the chance, after each round, that the client dies or aborts.
	quits float64
}

func (w *world) planBackup(source int) plan {
	cells := w.cells[w.anySite()]
	return plan{
		source: fmt.Sprint("source-", source), cell: cells[source%len(cells)], rounds: pick(w, 1, 1, 2, 4), quits: 0.05,
		keep: pick(w, 0, time.Second, 8*time.Second), lock: pick(w, 0, 0, 0, 0, 3*time.Second, 15*time.Second),
	}
}

func span(d time.Duration) *api.Span { return &api.Span{Nanos: int64(d)} }

// upload is a client's end of one.
type upload struct {
	*task
	*story
	home     *cell
	gathered tree
	tokens   [][]byte // the grants since the last checkpoint
}

// backUp makes a backup, or tries to, and returns its story.
func (t *task) backUp(p plan) *story {
	s := t.newStory(p)
	u := &upload{task: t, story: s, home: p.cell, gathered: tree{}}
	var begun *catalog.Upload
	if t.persist(func() (err error) {
		begun, err = call(t, p.cell.anyNode(), func(t *task) (*catalog.Upload, error) {
			return t.begin(s.id, &catalog.Upload{Source: p.source, By: p.source, Keep: span(p.keep), Lock: span(p.lock)})
		})
		return err
	}) != nil {
		return s
	}
	if len(begun.Parent) > 0 {
		parent := t.byID[vault.BackupID(begun.Parent)].tree
		for _, c := range slices.Sorted(maps.Keys(parent)) {
			if t.chance(0.6) {
				u.gathered[c] = parent[c]
				t.Counts["chunks inherited"]++
			}
		}
	}
	for range p.rounds {
		if u.round() != nil || t.chance(p.quits) {
			if t.chance(0.7) {
				u.abort()
			}
			return s
		}
	}
	u.finish(p)
	return s
}

// round sends a few chunks, dawdles, and renews.
func (u *upload) round() error {
	var wanted []content
	for _, c := range u.random.Perm(contents)[:3] {
		wanted = append(wanted, content(c))
	}
	for _, obtain := range []func(*task, vault.BackupID, []content) (granted, error){(*task).query, (*task).put} {
		lacking := slices.DeleteFunc(slices.Clone(wanted), func(c content) bool { return !u.gathered[c].IsZero() })
		if len(lacking) == 0 {
			break
		}
		if err := u.persist(func() error {
			got, err := call(u.task, u.home.anyNode(), func(t *task) (granted, error) { return obtain(t, u.id, lacking) })
			maps.Copy(u.gathered, got.tree)
			u.tokens = append(u.tokens, got.grant)
			return err
		}); err != nil {
			return err
		}
	}
	u.sleep(u.upTo(pick(u.world, 50*time.Millisecond, time.Second, 4*time.Second)))
	grants, checkpoint := u.tokens, u.chance(0.5)
	if u.tell(u.home.anyNode(), func(t *task) error {
		if checkpoint {
			return t.checkpoint(u.id, grants)
		}
		_, err := t.propose(&catalog.Command{Id: u.id[:], Op: &catalog.Command_Touch{Touch: &catalog.Touch{}}})
		return err
	}) == nil && checkpoint {
		u.tokens = nil
	}
	return nil
}

func (u *upload) finish(p plan) {
	u.tree = u.gathered
	u.keptUntil, u.lockedUntil = u.now+p.keep, u.now+p.lock
	err := u.persist(func() error {
		return u.tell(u.home.anyNode(), func(t *task) error { return t.commit(u.id, u.tree.refs(), u.tokens) })
	})
	switch vault.KindOf(err) {
	case vault.NotFound:
		u.refused = true
	case vault.Denied:
		u.fail(WorkResumes, "the commit of %v, by an honest client, is denied: %v", u.id, err)
	default:
	}
	if u.saved = err == nil; u.saved {
		u.Counts["commits"]++
	} else {
		u.abort()
	}
	u.check(u.story)
}

// abort tries once. An upload that it misses times out.
func (u *upload) abort() {
	_ = u.tell(u.home.anyNode(), func(t *task) error { return t.steps().Abort(ctx, u.id) })
}

// recentBackup returns a backup that some listing has shown, or nil.
func (w *world) recentBackup() *story {
	made := slices.DeleteFunc(slices.Clone(w.stories), func(s *story) bool { return !s.made || s.erased })
	if len(made) == 0 {
		return nil
	}
	return pick(w, made[max(0, len(made)-pick(w, recent, recent, len(made))):]...)
}

func (t *task) changeSomething() {
	s := t.recentBackup()
	if s == nil {
		return
	}
	switch t.random.IntN(10) {
	case 0, 1:
		t.change(s, catalog.Action_LOCK, pick(t.world, 2*time.Second, 10*time.Second, 20*time.Second, site.Year))
	case 2:
		t.change(s, catalog.Action_HOLD, 0)
	case 3:
		t.change(s, catalog.Action_RELEASE, 0)
	case 4:
		_ = t.tell(t.cells[t.anySite()][s.id.Cell()].anyNode(), func(t *task) error { return t.rewriteKey(s.id) }) // checked by its effects
	default:
		t.change(s, catalog.Action_ERASE, 0)
	}
}

// change asks for a two-site change, and notes what the answer entitles the client to expect.
func (t *task) change(s *story, action catalog.Action, lock time.Duration) {
	name, asked := fmt.Sprint("request ", t.unique()), t.now
	in := &catalog.Intent{Action: action, Request: []byte(name), Hold: &api.Hold{Name: name}}
	switch action {
	case catalog.Action_ERASE:
		s.erasureAsked = true
	case catalog.Action_RELEASE:
		if len(s.holds) == 0 {
			return
		}
		in.Hold.Name, s.holds = s.holds[0], s.holds[1:]
	default:
	}
	var refusal *catalog.Refusal
	err := t.persist(func() (err error) {
		refusal, err = call(t, t.cells[s.id.Home()][s.id.Cell()].anyNode(), func(t *task) (*catalog.Refusal, error) {
			return t.serveChange(s.id, in, span(lock))
		})
		return err
	})
	switch {
	case err != nil:
		t.Counts["changes unknown"]++
	case refusal != nil:
		t.Counts["changes refused"]++
		if s.refusals = append(s.refusals, name); action == catalog.Action_RELEASE && refusal.Kind != uint32(vault.NotFound) {
			s.holds = append(s.holds, in.Hold.Name)
		}
	default:
		t.Counts["changes done: "+action.String()]++
		s.erased = s.erased || action == catalog.Action_ERASE
		if action == catalog.Action_LOCK {
			s.lockedUntil = max(s.lockedUntil, asked+lock)
		}
		if action == catalog.Action_HOLD {
			s.holds = append(s.holds, name)
		}
	}
	t.check(s)
}

// restoreSomething takes a lease at one site, and writes data until the lease's last moment (R15).
func (t *task) restoreSomething() {
	s, asked := t.recentBackup(), t.now
	if s == nil || t.tell(t.cells[t.anySite()][s.id.Cell()].anyNode(), func(t *task) error { return t.lease(s.id) }) != nil {
		return
	}
	if left := asked + twin.LeaseFor - t.now; left > 0 {
		t.sleep(left - 1)
		if t.Counts["restores"]++; s.erased {
			t.fail(ErasedIsGone, "a restore of %v returned data after its erasure was acknowledged", s.id)
		}
	}
}
