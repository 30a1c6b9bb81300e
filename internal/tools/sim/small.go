package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/group"
)

// This file restates a small backup's client, and the two calls that lead to a group.

// newsFor is how long all sources want the same few new chunks, so that they race to store them.
const newsFor = 700 * time.Millisecond

// flaw is what is wrong with a small backup.
type flaw int

const (
	sound        flaw = iota
	overQuota         // its node refuses its record
	refusedByLog      // the log does
)

// request is a Save.
type request struct {
	*story
	plan
	flaw      flaw
	parent    vault.BackupID
	cutOff    uint64
	inherited tree
	sent      []content
	keepsRoot bool
}

// save is one copy of a request at a node. It is a group.Content.
type save struct {
	*request
	world *world
	group vault.BackupID
	tree  tree
	root  content
}

// crowd sends a few small backups to one node at about the same time.
func (t *task) crowd() {
	cells := t.cells[t.anySite()]
	entry := pick(t.world, cells...).anyNode()
	for range pick(t.world, 1, 2, 3) {
		p := t.planBackup(int(entry.cell.id) + len(cells)*t.random.IntN(3))
		p.cell = entry.cell
		t.spawn(nil, func(t *task) {
			t.backUpSmall(p, entry, pick(t.world, sound, sound, sound, sound, sound, sound, sound, sound, overQuota, refusedByLog))
		})
	}
	t.sleep(time.Second)
}

func (t *task) backUpSmall(p plan, entry *node, f flaw) *story {
	s := t.newStory(p)
	r, err := call(t, entry, func(t *task) (*request, error) { return t.hello(s, p), nil })
	if err != nil {
		return s
	}
	r.flaw, s.trees, s.reading = f, map[content]tree{}, true
	r.keepsRoot = len(r.inherited) > 0 && t.chance(0.15)
	if !r.keepsRoot {
		t.read(r)
	}
	s.keptUntil, s.lockedUntil = t.now+p.keep, t.now+p.lock
	t.conclude(r, entry)
	t.check(s)
	return s
}

func (t *task) hello(s *story, p plan) *request {
	r := &request{story: s, plan: p, cutOff: catalog.LastCutOff(t.view()), inherited: tree{}}
	if parent := catalog.Newest(t.view(), p.source); parent != nil && !parent.Unconfirmed {
		r.parent = parent.ID()
		maps.Copy(r.inherited, t.byID[r.parent].treeOf(parent))
	}
	return r
}

// read drops some of the parent's chunks, and adds others.
func (t *task) read(r *request) {
	for _, c := range slices.Sorted(maps.Keys(r.inherited)) {
		if c < 0 || t.chance(0.4) {
			delete(r.inherited, c)
		}
	}
	if t.now < stormFor && t.chance(0.3) {
		t.sleep(t.upTo(pick(t.world, 4*time.Second, 20*time.Second)))
	}
	for _, c := range []content{content(t.random.IntN(contents)), content(contents + t.now/newsFor)} {
		if r.inherited[c].IsZero() && t.chance(0.8) {
			r.sent = append(r.sent, c)
		}
	}
}

// conclude sends the Save until it has an answer. After an unknown outcome it withdraws it, and asks what became of it.
func (t *task) conclude(r *request, to *node) {
	unknown, tries := false, 0
	try := func() error {
		copies, answered := 0, false
		err := t.tell(to, func(t *task) error {
			// A connection repeats nothing, so a second copy stands for a client that has sent it again.
			if copies++; copies > 1 && answered && !unknown {
				return errSilence
			}
			unknown = unknown || copies > 1
			return t.serveSave(r)
		})
		if tries++; tries > 1 && err == nil {
			t.Counts["saves: answered at a later try"]++
		}
		answered, unknown, to = true, unknown || vault.KindOf(err) == vault.Unknown, r.cell.anyNode()
		return err
	}
	var err error
	if t.chance(0.3) {
		err = try() // and is interrupted
	} else {
		err = t.persist(try)
	}
	if kind := vault.KindOf(err); kind != 0 && kind != vault.NotFound && unknown {
		if t.withdraw(r) != nil {
			return
		}
		if err = t.tell(r.cell.anyNode(), func(t *task) error { return t.outcome(r.id) }); err == nil {
			t.Counts["saves: withdrawn too late"]++
		} else if vault.KindOf(err) != vault.NotFound {
			return
		} else {
			t.Counts["saves: withdrawn"]++
		}
	}
	if r.saved, r.refused = err == nil, err != nil; r.saved {
		t.Counts["saves"]++
	}
}

func (t *task) withdraw(r *request) error {
	return t.tell(r.cell.anyNode(), func(t *task) error {
		if t.Bug == WithdrawalUnlogged {
			return t.steps().Abort(ctx, r.id)
		}
		_, err := t.propose(catalog.ToAbandon(r.id))
		return err
	})
}

func (t *task) serveSave(r *request) error {
	m := &group.Member{
		ID: r.id, Source: r.plan.source, Parent: r.parent, CutOff: r.cutOff, Inherited: r.inherited.refs(),
		Content: &save{request: r, world: t.world},
	}
	if t.Bug == CutOffIgnored {
		m.CutOff = catalog.LastCutOff(t.view())
	}
	for _, c := range r.sent {
		m.Chunks = append(m.Chunks, c.chunk())
	}
	if r.servedBy != nil && r.servedBy != t.node {
		t.Counts["saves: repeated at another node"]++
	}
	r.servedBy = t.node
	err := m.Save(t.joinGroup, func(refs refset.Set) refset.Set { return t.tryClaim(refs, t.node.epochs()) })
	if err != nil && catalog.Ended(t.view(), r.id) {
		return t.outcome(r.id)
	}
	if vault.KindOf(err) == vault.Stale && r.missed {
		t.Counts["saves: turned away after a review"]++
	}
	return err
}

// Root implements group.Content. Each root is a content of its own, below zero.
func (s *save) Root(refs []vault.Ref) []byte {
	s.tree, s.root = maps.Clone(s.inherited), -content(s.world.unique())
	for i, c := range s.sent {
		s.tree[c] = refs[i]
	}
	if s.keepsRoot {
		return nil
	}
	return s.root.chunk().Sealed
}

// Commit implements group.Content. The manifest tells the checks which try's tree a record has.
func (s *save) Commit(_ context.Context, root vault.Ref, _ refset.Set, _ *vault.BackupKey, date int64) (*catalog.Commit, error) {
	if s.flaw == overQuota {
		return nil, vault.Errorf(vault.Full, "%v is over its quota", s.id)
	}
	if !s.keepsRoot {
		s.tree[s.root] = root
	}
	s.trees[s.root], s.held = s.tree, append(s.held, held{s.group, s.tree.refs()})
	s.world.check(s.story)
	commit := &catalog.Commit{Backup: &catalog.Backup{
		Files: 1, Created: date, Keep: catalog.NewPeriod(date, span(s.keep)), Lock: catalog.NewPeriod(date, span(s.lock)),
		SealedManifest: s.root.chunk().Sealed,
	}}
	if s.flaw == refusedByLog {
		commit.Checkpoints = 1
	}
	return commit, nil
}

// review waits for a home's earlier uploads, as the closing of an erasure case does. What its client
// was reading by then, and the home does not list, must never become a backup.
func (t *task) review(home *cell) {
	var asked uint64
	reading := slices.DeleteFunc(slices.Clone(t.stories), func(s *story) bool {
		return !s.reading || s.made || s.id.Home() != home.site || s.id.Cell() != home.id
	})
	for era, tries := t.era, 0; tries < 5 && era == t.era; tries++ {
		done, err := call(t, home.anyNode(), func(t *task) (done bool, _ error) {
			since, open, err := t.steps().EarlierUploads(ctx, asked, []string{"*"})
			if err != nil {
				return false, err
			}
			if asked = since; open > 0 {
				return false, nil
			}
			for _, s := range reading {
				s.missed = s.missed || !catalog.Ended(t.view(), s.id)
			}
			t.Counts["reviews"]++
			return true, nil
		})
		if done || err != nil {
			return
		}
		t.sleep(time.Second)
	}
}
