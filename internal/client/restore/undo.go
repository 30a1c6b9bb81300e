package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A restore that stops only rolls forward. What it has renamed into place under a running lease was
// delivered before any erasure could be acknowledged, and programs may be using it, so it stays.
// Renames are undone only when the restore learns that its backup is gone (R15).
// For the one rename that may have missed its lease, see late.go.

// maxUndoneNamed bounds the paths in one message.
const maxUndoneNamed = 20

// stopPlacing ends a round of renames that cannot go on, and returns why with what became of them.
func (j *job) stopPlacing(why error, top *merged) error {
	if !j.snapshot.Gone() {
		j.halfPlaced = j.halfPlaced || top.hasMoves()
		return why
	}
	j.root.trail.cleaningUp = true
	u := &undoing{job: j}
	u.gather(top)
	slices.SortFunc(u.pending, func(a, b pendingMove) int { return cmp.Compare(b.order, a.order) })
	err := u.undo(top)
	if u.count > 0 {
		paths := strings.Join(u.named, ", ")
		if more := u.count - len(u.named); more > 0 {
			paths += fmt.Sprintf(" and %d more", more)
		}
		why = fmt.Errorf("%w; what was in place has been taken out again, with any change made to it since: %s", why, paths)
	}
	if err != nil {
		return fmt.Errorf("%w; part of the backup is still in place: %v", why, err)
	}
	return why
}

func (m *merged) hasMoves() bool {
	return len(m.moves) > 0 || slices.ContainsFunc(m.below, (*merged).hasMoves)
}

// undoing takes back the renames of a backup that is gone.
type undoing struct {
	*job
	named []string
	count int // of the entries taken back, named or not
	// pending has the latest first. Two mounts may show one folder, and a name there is then replaced twice.
	pending []pendingMove
}

type pendingMove struct {
	*moved
	in *merged
}

func (u *undoing) gather(in *merged) {
	for i := range in.moves {
		u.pending = append(u.pending, pendingMove{&in.moves[i], in})
	}
	for _, m := range in.below {
		u.gather(m)
	}
}

func (u *undoing) nextIsWithin(m *merged) bool {
	return len(u.pending) > 0 && tree.Within(u.pending[0].in.path, m.path)
}

// undoBelow enters the subfolder that leads to the next move. If it cannot, it gives up the moves there.
func (u *undoing) undoBelow(in *merged) error {
	name, _, _ := strings.Cut(strings.TrimPrefix(u.pending[0].in.path, in.path+"/"), "/")
	m := in.byName[name]
	err := u.within(in, m, func() error {
		defer m.to.relock(m.before)
		return u.undo(m)
	})
	for u.nextIsWithin(m) {
		u.pending = u.pending[1:]
	}
	return err
}

// undo takes moves back until the next lies outside a folder. It goes on after a failure, and returns the first.
func (u *undoing) undo(in *merged) (err error) {
	for u.nextIsWithin(in) {
		step := u.pending[0]
		if step.in != in {
			err = cmp.Or(err, u.undoBelow(in))
			continue
		}
		u.pending = u.pending[1:]
		if failure := u.takeBack(in, *step.moved); failure != nil {
			err = cmp.Or(err, failure)
			continue
		}
		u.count++
		if u.count <= maxUndoneNamed {
			u.named = append(u.named, fmt.Sprintf("%q", tree.Join(in.path, step.name)))
		}
	}
	if len(in.moves) == 0 {
		return err
	}
	_ = target{in: in.to, name: ".", self: in.to}.setModTime(in.before.modified) // only its owner may
	return cmp.Or(err, in.to.sync())
}

// takeBack returns an entry to the staging, unless a program has removed it, and what it replaced to its name.
func (j *job) takeBack(in *merged, step moved) error {
	kept := j.keptName(step.kept)
	if step.linked {
		_ = in.to.link(step.name, in.from, step.name) // or else a resume fetches it again
		return j.strand(in, step.name, kept, step.keptIn.rename(kept, in.to, step.name))
	}
	err := move(in.to, step.name, in.from, step.name)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	switch {
	case step.kept == 0:
		return err
	case err != nil:
		return j.strand(in, step.name, kept, err)
	}
	return j.putBack(in, step.keptIn, step.name, kept)
}
