package restore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// What a merge has placed is in use at once. So undoing takes back only what is still as it was staged. An entry
// that a program has changed stays: under its name, or beside it if what it replaced comes back. Only the
// end of the backup takes that too (R15).

const (
	// changedMark follows the name of such an entry, which is cut to changedNameBytes to make room.
	changedMark      = ".lockvault-changed-"
	changedNameBytes = 200
	// maxChangedNamed bounds the paths in one message.
	maxChangedNamed = 20
)

var lookSeed = maphash.MakeSeed()

// appearance hashes the names, sizes, times, modes and owners of an entry and all under it. A rename changes none of
// them. A write does: it replaces the backup's time with the present. With open, a file that is open for writing is an error.
func (j *job) appearance(in handle, name string, open *writers) (uint64, error) {
	found, err := in.stat(name)
	var below uint64
	switch {
	case err != nil:
		return 0, err
	case found.mounted:
		return 0, errMounted
	case found.isDir():
		below, err = j.appearanceBelow(in, name, found, open)
	case open != nil && found.kind == tree.File && open.has(in, name):
		return 0, errBeingWritten
	}
	return hashLook(name, found, below), err
}

func hashLook(name string, found status, below uint64) uint64 {
	look := struct {
		name           string
		kind           tree.Kind
		mode, uid, gid uint32
		size, modified int64
		below          uint64
	}{name: name, kind: found.kind, mode: found.mode, uid: found.uid, gid: found.gid, below: below}
	if !found.isDir() {
		look.size, look.modified = found.size, found.modified.UnixNano()
	}
	return maphash.Comparable(lookSeed, look)
}

var errBeingWritten = errors.New("it is open for writing")

func (j *job) appearanceBelow(in handle, name string, found status, open *writers) (sum uint64, err error) {
	folder, leave, err := j.look(in, name, found)
	if err != nil {
		return 0, err
	}
	defer leave()
	names, err := folder.names()
	for i := 0; err == nil && i < len(names); i++ {
		var one uint64
		one, err = j.appearance(folder, names[i], open)
		sum += one
	}
	return sum, err
}

// isChanged reports whether a moved entry is in a folder, and not known to be and to stay as it was staged.
func (u *undoing) isChanged(in handle, step moved) bool {
	if _, err := in.stat(step.name); errors.Is(err, fs.ErrNotExist) {
		return false
	}
	now, err := u.appearance(in, step.name, &u.writers)
	return err != nil || now != step.appearance
}

// undoing is one undoing of a merge.
type undoing struct {
	*job
	gone    bool // the backup is
	changed []string
	count   int // of those, named or not
	writers writers
	unlike  error // why some folder that was last rehoused lacks its metadata
	unmoved error // why some folder could not be rehoused
}

// undoAfter undoes a merge, and returns why with what it could not or would not take back.
func (j *job) undoAfter(why error, top *merged) error {
	u := &undoing{job: j, gone: j.snapshot.Gone()}
	err := u.undo(top)
	if u.count > 0 {
		fate, paths := "is kept as", strings.Join(u.changed, ", ")
		if u.gone {
			fate = "had to go with the backup:"
		}
		if u.unmoved != nil {
			fate = fmt.Sprintf("(or could be: a folder could not be taken back: %v) %s", u.unmoved, fate)
		}
		if more := u.count - len(u.changed); more > 0 {
			paths += fmt.Sprintf(" and %d more", more)
		}
		why = fmt.Errorf("%w; what another program has changed or is writing %s %s", why, fate, paths)
	}
	if err != nil {
		return fmt.Errorf("%w; part of the backup is still in place: %v", why, err)
	}
	return why
}

func (u *undoing) noteChanged(in *merged, name string) {
	if u.count++; u.count <= maxChangedNamed {
		u.changed = append(u.changed, fmt.Sprintf("%q", tree.Join(in.path, name)))
	}
}

// undo goes on after a failure, and returns the first.
func (u *undoing) undo(in *merged) (err error) {
	for _, m := range in.below {
		err = cmp.Or(err, u.within(in, m, func() error {
			defer m.to.relock(m.before)
			return u.undo(m)
		}))
	}
	before := u.count
	for _, step := range slices.Backward(in.moves) {
		err = cmp.Or(err, u.undoMove(in, step))
	}
	if len(in.moves) == 0 {
		return err
	}
	if u.gone || u.count == before {
		_ = target{in: in.to, name: ".", self: in.to}.setModTime(in.before.modified) // only its owner may
	}
	return cmp.Or(err, in.to.sync())
}

func (u *undoing) undoMove(in *merged, step moved) error {
	changed := u.isChanged(in.to, step)
	if changed && !u.gone {
		return u.leaveChanged(in, step)
	}
	if changed {
		u.noteChanged(in, step.name)
	}
	beforeTakingBack()
	err := u.takeBack(in, step)
	if err != nil || u.gone {
		return err
	}
	if changed = u.isChanged(in.from, step); !changed {
		changed, err = u.rehouse(in.from, step)
	}
	name := step.name
	if changed { // it was written to after the look, or still can be
		if step.kept != 0 {
			name = changedName(name)
		}
		err = move(in.from, step.name, in.to, name)
	}
	if err != nil {
		u.stranded = true
		return fmt.Errorf("what another program made of %q is now in %s: %v", tree.Join(in.path, step.name), u.name, err)
	}
	if changed {
		u.noteChanged(in, name)
	}
	return nil
}

// beforeTakingBack is where tests write as late as a program can.
var beforeTakingBack = func() {}

func changedName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), changedNameBytes)], "") + changedMark + rand.Text()[:8]
}

// leaveChanged keeps both a changed entry and what it replaced.
func (u *undoing) leaveChanged(in *merged, step moved) error {
	if step.kept == 0 {
		u.noteChanged(in, step.name)
		return nil
	}
	beside, kept := changedName(step.name), u.keptName(step.kept)
	if step.linked && in.to.link(step.name, in.to, beside) == nil { // so the name is never free
		u.noteChanged(in, beside)
		return u.strand(in, step.name, kept, in.staging.rename(kept, in.to, step.name))
	}
	if err := move(in.to, step.name, in.to, beside); err != nil {
		u.noteChanged(in, step.name)
		return u.strand(in, step.name, kept, err)
	}
	u.noteChanged(in, beside)
	return u.putBack(in, step.name, kept)
}

// takeBack returns an entry to the staging, unless a program has removed it, and what it replaced to its name.
func (u *undoing) takeBack(in *merged, step moved) error {
	kept := u.keptName(step.kept)
	if step.linked {
		_ = in.to.link(step.name, in.from, step.name) // or else a resume fetches it again
		return u.strand(in, step.name, kept, in.staging.rename(kept, in.to, step.name))
	}
	err := move(in.to, step.name, in.from, step.name)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	switch {
	case step.kept == 0:
		return err
	case err != nil:
		return u.strand(in, step.name, kept, err)
	}
	return u.putBack(in, step.name, kept)
}
