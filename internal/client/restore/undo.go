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
}

// undo goes on after a failure, and returns the first.
func (u *undoing) undo(in *merged) (err error) {
	for _, m := range in.below {
		err = cmp.Or(err, u.within(in, m, func() error {
			defer m.to.relock(m.before)
			return u.undo(m)
		}))
	}
	if len(in.moves) == 0 {
		return err
	}
	for _, step := range slices.Backward(in.moves) {
		if failure := u.takeBack(in, step); failure != nil {
			err = cmp.Or(err, failure)
			continue
		}
		u.count++
		if u.count <= maxUndoneNamed {
			u.named = append(u.named, fmt.Sprintf("%q", tree.Join(in.path, step.name)))
		}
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
