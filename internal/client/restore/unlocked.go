package restore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// An ordinary user must unlock a folder of theirs to move it, change it or look into it, and a kill would leave it so.
// So a slip in the staging first says where the folder is and what its mode was, and the next try locks it again.
// A slip holds its version, the mode in octal and one or two paths, each with a zero byte after it.

const (
	slipVersion = "1"
	slipMark    = ".unlocked-"
)

// slips is where a restore keeps them, while it holds its staging.
type slips struct {
	staging *handle
	prefix  string
	// cleaningUp lets folders be unlocked without a slip: a full disk must not keep erased data in place.
	cleaningUp bool
}

// trail is the way from the destination to an open folder. One that was opened otherwise has none.
type trail struct {
	*slips
	up   *trail
	name string
}

func (t *trail) below(name string) *trail {
	if t == nil || name == "." {
		return t
	}
	return &trail{slips: t.slips, up: t, name: name}
}

func (t *trail) path() string {
	var names []string
	for ; t.up != nil; t = t.up {
		names = append(names, t.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

func (t *trail) slipName() string { return fmt.Sprintf("%s%x", t.prefix, keyOf(t.path())) }

// writeSlip comes before a folder is unlocked. If it fails, the folder must stay locked.
func (t *trail) writeSlip(found status, next *trail) error {
	if t == nil || t.staging == nil || !found.locked() {
		return nil
	}
	text := fmt.Sprintf("%s\x00%o\x00%s\x00", slipVersion, found.mode, t.path())
	if next != nil {
		text += next.path() + "\x00"
	}
	t.dropSlip()
	if err := writeOwn(*t.staging, t.slipName(), text); err != nil && !t.cleaningUp {
		return fmt.Errorf("note the mode of the read-only folder %q: %w", t.path(), err)
	}
	return nil
}

func (t *trail) dropSlip() {
	if t != nil && t.staging != nil {
		_ = t.staging.unlink(t.slipName())
	}
}

// unlock is enter for a folder that is to keep its mode.
func (h handle) unlock(name string, found status) (handle, error) {
	if err := h.trail.below(name).writeSlip(found, nil); err != nil {
		return handle{}, err
	}
	return h.enter(name, found)
}

// whileUnlocked does some work in an open folder, whatever its mode.
func whileUnlocked(folder handle, work func() error) error {
	if found, err := folder.stat("."); err == nil && found.locked() {
		if err := folder.trail.writeSlip(found, nil); err != nil {
			return err
		}
		_ = target{in: folder, name: ".", self: folder}.chmod(found.mode | ownerAll) // the work reports a failure
		defer folder.relock(found)
	}
	return work()
}

var errReadOnly = errors.New("the folder is read-only, and this restore would not set its mode: make it writable first")

// checkUnlockable refuses a read-only destination, unless the restore gives it the mode of the backup's top.
// It must be unlocked before the staging is made and until that has gone, so no slip can cover it throughout.
func (j *job) checkUnlockable(path string) error {
	if !isLockedPath(path) {
		return nil
	}
	top, err := j.snapshot.Lookup("")
	if err == nil && (top.Implied || !j.selection.Contains("")) {
		return errReadOnly
	}
	return err
}

func (d *destination) isSlip(name string) bool { return strings.HasPrefix(name, d.prefix+slipMark) }

// startSlips locks what an earlier try has left unlocked. The destination itself stays unlocked to the end.
func (d *destination) startSlips() {
	type unlocked struct {
		path string
		mode uint32
	}
	var folders []unlocked
	names, _ := d.staging.names()
	names = slices.DeleteFunc(names, func(name string) bool { return !d.isSlip(name) })
	for _, name := range names {
		fields := strings.Split(string(readOwn(d.staging, name)), "\x00")
		if len(fields) < 4 || fields[0] != slipVersion {
			continue // the kill came before the folder was unlocked
		}
		if mode, err := strconv.ParseUint(fields[1], 8, 12); err == nil {
			for _, path := range fields[2 : len(fields)-1] {
				folders = append(folders, unlocked{path, uint32(mode)})
			}
		}
	}
	// The deepest come first, while the way to them is open.
	slices.SortFunc(folders, func(a, b unlocked) int { return cmp.Compare(len(b.path), len(a.path)) })
	for _, f := range folders {
		if f.path == "" && d.before.mode == f.mode|ownerAll {
			d.before.mode = f.mode
		} else if f.path != "" && tree.ValidPath(f.path) {
			lockAgain(d.root, f.path, f.mode)
		}
	}
	for _, name := range names {
		_ = d.staging.unlink(name)
	}
	d.root.trail.staging = &d.staging
	_ = d.root.trail.writeSlip(d.before, nil) // a try that succeeds sets its mode in any case: see checkUnlockable
}

// lockAgain leaves a folder alone that has got yet another mode since.
func lockAgain(in handle, path string, mode uint32) {
	name, rest, deeper := strings.Cut(path, "/")
	folder, err := in.openFolder(name)
	if err != nil {
		return
	}
	defer func() { _ = folder.close() }()
	if deeper {
		lockAgain(folder, rest, mode)
	} else if found, err := in.stat(name); err == nil && found.mode == mode|ownerAll {
		found.mode = mode
		folder.relock(found)
	}
}
