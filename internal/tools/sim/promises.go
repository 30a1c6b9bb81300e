package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// story is what clients have asked and been told about one ID, in true time, and what the checks have seen of it.
type story struct {
	id       vault.BackupID
	source   string
	expires  bool
	tree     tree // nil until a commit is asked for
	promised []promised

	// These are a small backup's.
	reading  bool             // its client has had the answer to its Hello
	trees    map[content]tree // of each try, by its root
	held     []held
	servedBy *node
	missed   bool // by a review that began while it was being read

	saved, refused         bool // the commit's answer
	keptUntil, lockedUntil time.Duration
	holds                  []string // placed, with no release asked for
	refusals               []string
	erasureAsked, erased   bool

	made bool // some site has listed it
	// began holds each site's stage when the ID was made.
	began [vault.Sites]stage
	sites [vault.Sites]sighting
}

// promised is a grant, in the clear.
type promised struct {
	refs      refset.Set
	liveAfter vault.Cycles
}

// held is what a group is about to commit for a member. It must stay for as long as the group is open.
type held struct {
	group vault.BackupID
	refs  refset.Set
}

func (s *story) treeOf(b *catalog.Backup) tree {
	if s.reading {
		return s.trees[contentOf(b.SealedManifest)]
	}
	return s.tree
}

type sighting struct {
	last      *catalog.Backup // as it was last listed
	ended     bool            // it has a tombstone
	removed   bool
	removedAt time.Duration
}

func (w *world) newStory(p plan) *story {
	s := &story{id: vault.NewBackupID(p.cell.id, p.cell.site, 1, w.unique()), source: p.source, expires: p.keep > 0, began: w.stages}
	w.stories, w.byID[s.id] = append(w.stories, s), s
	return s
}

func (w *world) state(at vault.Site, cell vault.CellID) rsm.Reader {
	return w.cells[at][cell].newest.state
}

// checkStep checks all that a command can have changed: each ID that a written key names and,
// if the directory has lost chunks, each that has not ended at the site.
func (w *world) checkStep(c *cell, before rsm.Reader, written []byte) {
	was, now := packdir.Sum(before), packdir.Sum(c.newest.state)
	shrank := now.Chunks < was.Chunks || now.Packs < was.Packs
	for _, s := range w.stories {
		if shrank && !s.sites[c.site].ended || bytes.Contains(written, s.id[:]) {
			w.check(s)
		}
	}
}

// check holds one ID to all the promises, at both sites.
func (w *world) check(s *story) {
	w.Counts["checks"]++
	var listed [vault.Sites]*catalog.Backup
	for at := range vault.Site(vault.Sites) {
		if w.stages[at] == closed {
			continue
		}
		state, seen := w.state(at, s.id.Cell()), &s.sites[at]
		listed[at] = catalog.GetBackup(state, s.id)
		seen.ended = listed[at] == nil && catalog.GetTombstone(state, s.id) != nil
		switch {
		case listed[at] != nil:
			s.tree = s.treeOf(listed[at])
			w.checkListed(s, at, listed[at])
			s.made, seen.last = true, listed[at]
		case seen.last != nil:
			if !seen.removed {
				seen.removed, seen.removedAt = true, w.now
				w.Counts["removals"]++
			}
			w.checkRemoved(s, at)
		case s.saved:
			w.fail(SavedTwice, "%v was acknowledged, and site %d has never had it", s.id, at)
		}
		if u := catalog.GetUpload(state, s.id); u != nil {
			w.checkUpload(s, at, u)
		}
		for _, h := range s.held {
			if catalog.GetUpload(state, h.group) != nil {
				w.checkKept(s, at, h.refs)
			}
		}
		if slices.Contains(slices.Collect(catalog.Listed(state, s.source, nil)), s.id) != (listed[at] != nil) {
			w.fail(ListingsAgree, "site %d's listing and its record of %v differ", at, s.id)
		}
	}
	for at, b := range listed {
		switch other := vault.Site(at).Other(); {
		case b == nil || w.stages[other] == closed:
		case listed[other] == nil && !b.Unconfirmed:
			w.fail(ListingsAgree, "site %d lists %v as committed, and the other does not list it", at, s.id)
		case listed[other] != nil && !bytes.Equal(b.SealedManifest, listed[other].SealedManifest):
			w.fail(ListingsAgree, "the sites have different tries at %v", s.id)
		}
	}
}

// hasKey demands one set of shards under the secret's name: of two, a read could get either.
func (w *world) hasKey(at vault.Site, b *catalog.Backup) bool {
	secrets := w.shards[at][b.ID()]
	i := slices.Index(secrets, b.Wraps[at].Secret)
	return i >= 0 && !slices.Contains(secrets[i+1:], secrets[i])
}

// mustHold excuses a site that is copying from its twin only for the backups that began before it served again.
func (w *world) mustHold(s *story, at vault.Site) bool {
	return w.stages[at] == whole || s.began[at] == lacking
}

func (w *world) checkListed(s *story, at vault.Site, b *catalog.Backup) {
	seen := s.sites[at]
	switch {
	case s.tree == nil || s.refused:
		w.fail(SavedTwice, "site %d lists %v, whose commit was refused or never asked for", at, s.id)
	case s.erased || seen.removed:
		w.fail(ErasedIsGone, "site %d lists %v after its removal", at, s.id)
	case b.Lock.GetUntil() < seen.last.GetLock().GetUntil():
		w.fail(LocksHold, "site %d shortened the lock of %v", at, s.id)
	case s.missed:
		w.fail(ErasedIsGone, "site %d lists %v, which began before a review that did not see it", at, s.id)
	case w.mustHold(s, at) && !w.hasKey(at, b):
		w.fail(SavedTwice, "site %d cannot read the key of %v", at, s.id)
	}
	refs := must(catalog.Union(b.EncodedRefs(w.state(at, s.id.Cell()))))
	if !bytes.Equal(refs.Encode(), s.tree.refs().Encode()) {
		w.fail(SavedTwice, "the refset of %v at site %d is not what its tree reaches", s.id, at)
	}
	w.checkKept(s, at, refs)
	for want, ref := range s.tree {
		if got, ok := w.chunks[at][ref]; w.mustHold(s, at) && (!ok || got.content != want) {
			w.fail(SavedTwice, "%v does not restore at site %d", s.id, at)
		}
	}
	for _, hold := range b.Holds {
		if slices.Contains(s.refusals, hold.Name) {
			w.fail(RefusalsStand, "site %d placed a refused hold on %v", at, s.id)
		}
	}
}

func (w *world) checkRemoved(s *story, at vault.Site) {
	seen, gone := s.sites[at], catalog.GetTombstone(w.state(at, s.id.Cell()), s.id)
	someClocksTrue := !w.weather.wild[0] || !w.weather.wild[1]
	switch {
	case len(s.holds) > 0:
		w.fail(LocksHold, "site %d removed %v under a hold", at, s.id)
	case seen.removedAt < s.lockedUntil:
		w.fail(LocksHold, "site %d removed %v with %v of its lock to go", at, s.id, s.lockedUntil-seen.removedAt)
	case someClocksTrue && dawn.Add(seen.removedAt).UnixMilli() <= seen.last.Lock.GetUntil():
		w.fail(LocksHold, "site %d removed %v before its lock's date", at, s.id)
	case gone.GetErasure() == nil && (!s.expires || seen.removedAt < s.keptUntil):
		w.fail(SavedTwice, "site %d dropped %v before its retention ended", at, s.id)
	case gone.GetErasure() != nil && (!s.erasureAsked || slices.Contains(s.refusals, string(gone.Erasure.Request))):
		w.fail(RefusalsStand, "site %d erased %v for a request that was refused", at, s.id)
	case s.erased && slices.Contains(w.shards[at][s.id], seen.last.Wraps[at].Secret):
		w.fail(ErasedIsGone, "site %d still has the key of %v", at, s.id)
	}
}

// checkUpload demands all that a commit would use without a further claim.
func (w *world) checkUpload(s *story, at vault.Site, u *catalog.Upload) {
	if len(u.Parent) > 0 {
		w.checkKept(s, at, w.byID[vault.BackupID(u.Parent)].tree.refs())
	}
	w.checkKept(s, at, must(catalog.Union(catalog.Pinned(w.state(at, s.id.Cell()), s.id).Checkpoints)))
	for _, p := range s.promised {
		if p.liveAfter[at] >= vault.Cycle(u.Epoch) {
			w.checkKept(s, at, p.refs)
		}
	}
}

func (w *world) checkKept(s *story, at vault.Site, refs refset.Set) {
	for id, slots := range refs {
		if p := packdir.Get(w.state(at, id.Cell()), id); p == nil && w.stages[at] == whole || p != nil && !p.ReclaimedSlots().And(slots).Empty() {
			w.fail(CleanupIsSafe, "site %d reclaimed a chunk that %v relies on", at, s.id)
		}
	}
}

// checkSettled demands that the calm has finished all that the storm left undone.
func (w *world) checkSettled() {
	if w.stages != [vault.Sites]stage{} {
		w.fail(WorkResumes, "a site has not caught up since it was put on old disks")
	}
	for _, s := range w.stories {
		w.check(s)
		if w.justFellDue(s) {
			continue
		}
		home := w.checkListedAlike(s)
		if home == nil {
			continue
		}
		overdue := max(home.Keep.GetUntil(), home.Lock.GetUntil()) < dawn.Add(stormFor).UnixMilli()
		if s.expires && overdue && len(home.Holds) == 0 && time.Duration(home.Lock.GetLength()) < latest {
			w.fail(WorkResumes, "%v has not expired", s.id)
		}
	}
	for at, cells := range w.cells {
		for _, c := range cells {
			if len(slices.Collect(catalog.Uploads(c.newest.state))) > 0 {
				w.fail(WorkResumes, "%v still has an upload open", c)
			}
			w.Counts["chunks reclaimed"] += int(packdir.Sum(c.newest.state).ReclaimedChunks)
		}
		for _, s := range w.stories {
			if w.straySecret(s, vault.Site(at)) && !w.justFellDue(s) {
				w.fail(WorkResumes, "site %d keeps a secret of %v, which is no backup", at, s.id)
			}
		}
	}
}

// checkListedAlike returns the home's record of a backup, if it has one, which the twin must list in the same way.
func (w *world) checkListedAlike(s *story) *catalog.Backup {
	home, away := catalog.GetBackup(w.state(s.id.Home(), s.id.Cell()), s.id), catalog.GetBackup(w.state(s.id.Home().Other(), s.id.Cell()), s.id)
	if home != nil && (away == nil || !bytes.Equal(must(home.Listing().MarshalVT()), must(away.Listing().MarshalVT()))) {
		w.fail(ListingsAgree, "long after the faults, %v is {%v} at home and {%v} at the twin", s.id, home.Listing(), away)
	}
	return home
}

// justFellDue reports whether an expiry is under way that could not have begun sooner, because a fast
// clock set its date well into the calm. That is new work, and tidy demands that it ends.
func (w *world) justFellDue(s *story) bool {
	last := s.sites[s.id.Home()].last
	due := max(last.GetKeep().GetUntil(), last.GetLock().GetUntil()) + maxSkew.Milliseconds()
	return catalog.GetIntent(w.state(s.id.Home(), s.id.Cell()), s.id).GetAction() == catalog.Action_EXPIRE && w.date()-due < (3*calmGap).Milliseconds()
}

func (w *world) straySecret(s *story, at vault.Site) bool {
	return len(w.shards[at][s.id]) > 0 && catalog.GetBackup(w.state(at, s.id.Cell()), s.id) == nil
}

// checkFreshWork demands that each cell takes a backup, an erasure and a group at the first try, and
// that cleanup then leaves exactly the chunks that backups reach.
func (t *task) checkFreshWork() {
	for _, c := range slices.Concat(t.cells[:]...) {
		s := t.backUp(plan{source: "source-0", cell: c, rounds: 1})
		if t.change(s, catalog.Action_ERASE, 0); !s.saved || !s.erased {
			t.fail(WorkResumes, "%v does not take a backup and an erasure", c)
		}
		t.checkFreshGroup(c)
	}
	for deadline := t.now + calmFor; !t.tidy(); t.sleep(calmGap) {
		if t.now > deadline {
			t.fail(WorkResumes, "intents or secrets stay, or cleanup leaves chunks that no backup reaches")
		}
	}
	for _, s := range t.stories {
		t.checkListedAlike(s) // those too that had just fallen due
	}
}

// checkFreshGroup demands that bad small backups fail none of the others that come with them.
func (t *task) checkFreshGroup(c *cell) {
	entry, flaws := c.anyNode(), []flaw{overQuota, sound, refusedByLog, sound}
	var steps []func()
	for _, f := range flaws {
		steps = append(steps, func() {
			if s := t.running.backUpSmall(plan{source: fmt.Sprint("fresh-", t.unique()), cell: c}, entry, f); s.saved != (f == sound) {
				t.fail(WorkResumes, "%v gives %v, with flaw %d, the wrong answer", c, s.id, f)
			}
		})
	}
	t.together(steps...)
}

func (w *world) tidy() bool {
	for at, cells := range w.cells {
		reached, kept := refset.Set{}, 0
		for _, s := range w.stories {
			if w.straySecret(s, vault.Site(at)) {
				return false
			}
			if seen := s.sites[at]; seen.last != nil && !seen.removed {
				reached.Merge(s.tree.refs())
			}
		}
		for _, c := range cells {
			if kept += int(packdir.Sum(c.newest.state).Chunks); len(catalog.Intents(c.newest.state, 1)) > 0 {
				return false
			}
		}
		if kept != reached.Len() {
			return false
		}
	}
	return true
}
