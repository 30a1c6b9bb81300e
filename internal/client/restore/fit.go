package restore

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The destination stands for the backup's top, which may differ from one source or night to the next.
// A restore that would change a folder which plainly stands for another is refused.

// fitting compares a destination that holds somebody's files with the backup's top.
type fitting struct {
	*job
	dest  string
	found os.FileInfo // of dest
	names []string    // in dest
	top   string      // without the first slash
	// absolute holds those of Paths that are the source's own, likewise.
	absolute []string
	rooted   bool  // one of Paths is absolute, even if it is not the source's own
	oneFile  bool  // the backup is of one named file
	failure  error // of a look into the backup
}

// checkFit changes nothing.
func (j *job) checkFit(dest string) error {
	origin := j.snapshot.Manifest.Origin()
	if !j.Overwrite || origin.Named == nil {
		return nil
	}
	f := &fitting{job: j, dest: dest, top: origin.Top}
	if blank, err := f.look(); blank || err != nil {
		return err
	}
	layout, err := j.snapshot.Layout()
	if err != nil && vault.KindOf(err) != vault.Damaged {
		return j.snapshot.Finish(err)
	}
	f.top, f.oneFile = layout.Top, layout.Top != origin.Top
	for _, name := range j.Paths {
		if name, absolute := strings.CutPrefix(path.Clean(api.Slashed([]byte(name))), "/"); absolute {
			if f.rooted = true; tree.Within(name, f.top) || tree.Within(f.top, name) {
				f.absolute = append(f.absolute, name)
			}
		}
	}
	onVolume, sameVolume := source.NewMatcher(j.snapshot.Manifest, dest).PathFromTop()
	if f.isDest(f.top) {
		return nil
	}
	underTop := f.pathsUnderTop()
	if onVolume != "" {
		underTop = append(underTop, onVolume)
	}
	meant := cmp.Or(f.aboveTop(), f.belowTop(underTop), f.otherThanChosen())
	switch {
	case f.failure != nil:
		return f.failure
	case meant != "":
		return f.misfit(meant)
	case j.Delete && (!sameVolume || onVolume != ""):
		return f.checkCopy(len(underTop) > 0)
	}
	return nil
}

func (f *fitting) misfit(meant string) error {
	return fmt.Errorf("the destination stands for the backup's top, %q, and does not fit it, so nothing was changed: restore to %q instead, or to an empty folder",
		localPath(f.top), meant)
}

// HoldsFiles reports whether a restore to a folder may meet somebody's files there.
func HoldsFiles(dest string) bool {
	blank, err := (&fitting{dest: dest}).look()
	return !blank || err != nil
}

func (f *fitting) look() (blank bool, err error) {
	if f.found, err = os.Stat(f.dest); err != nil {
		return true, nil //nolint:nilerr // the restore makes it, or says why it cannot
	}
	folder, found, err := openPath(f.dest)
	if err != nil {
		return false, nil //nolint:nilerr // its mode may keep out only those who do not change it
	}
	defer folder.closeTop()
	names, err := folder.names()
	f.names = slices.DeleteFunc(names, func(name string) bool { return isBlank(folder, found, []string{name}) })
	return len(f.names) == 0, err
}

// aboveTop returns the top's place under a destination that holds it, here or on a machine's mounted disk.
func (f *fitting) aboveTop() string {
	rollsBack := f.Delete || f.rooted
	if !rollsBack && (f.oneFile || !f.selection.Contains("")) { // a few files may be wanted anywhere
		return ""
	}
	for start := range len(f.top) {
		if start > 0 && f.top[start-1] != '/' {
			continue
		}
		rest := f.top[start:]
		meant := filepath.Join(f.dest, rest)
		first, _, _ := strings.Cut(rest, "/")
		found, err := os.Stat(meant)
		there := err == nil && found.IsDir()
		if f.isDest(f.top[:start]) && (there || f.holdsOthers()) || rollsBack && there && f.lookup(first) == nil {
			return meant
		}
	}
	// A link may lead to the top from outside the destination.
	if _, under := pathFrom(f.found, localPath(f.top)); under {
		return localPath(f.top)
	}
	return ""
}

// belowTop returns the top, if the destination is a folder under it that was to be rolled back.
func (f *fitting) belowTop(underTop []string) string {
	for _, folder := range underTop {
		chosen := slices.ContainsFunc(f.absolute, func(name string) bool { return tree.Within(name, tree.Join(f.top, folder)) })
		if (f.Delete || chosen) && f.holdsUnder(folder) {
			return localPath(f.top)
		}
	}
	return ""
}

// pathsUnderTop returns the ways from the top down to the destination.
func (f *fitting) pathsUnderTop() (folders []string) {
	for _, dest := range f.spellings() {
		if dest != "" && tree.Within(dest, f.top) {
			folders = append(folders, strings.TrimPrefix(dest[len(f.top):], "/"))
		}
	}
	return folders
}

// spellings returns the paths that the destination may have had in the backup, whatever links lead to it.
func (f *fitting) spellings() (paths []string) {
	absolute, _ := filepath.Abs(f.dest)
	resolved, _ := filepath.EvalSymlinks(absolute)
	paths = []string{api.Slashed([]byte(absolute)), api.Slashed([]byte(resolved))}
	for _, start := range slices.Concat([]string{f.top}, f.reach.origin.Named, f.snapshot.Manifest.Detours().Followed()) {
		start = strings.TrimPrefix(start, "/")
		if folder, err := os.Stat(localPath(start)); err == nil && folder.IsDir() {
			if rest, under := pathFrom(folder, resolved); under {
				paths = append(paths, tree.Join(start, rest))
			}
		}
	}
	for i, path := range paths {
		paths[i] = strings.Trim(path, "/")
	}
	return slices.Compact(slices.Sorted(slices.Values(paths)))
}

// pathFrom returns the way from a folder down to where an absolute path leads, if that lies in it.
func pathFrom(folder os.FileInfo, absolute string) (rest string, under bool) {
	at, err := filepath.EvalSymlinks(absolute)
	for below := ""; err == nil && at != below; at, below = filepath.Dir(at), at {
		if found, err := os.Stat(at); err == nil && os.SameFile(found, folder) {
			return rest, true
		}
		rest = path.Join(filepath.Base(at), rest)
	}
	return "", false
}

// otherThanChosen covers an absolute path that stands for the whole backup. It promises that
// nothing beside it changes, so the destination must have the top's name, or hold nothing else.
func (f *fitting) otherThanChosen() string {
	if f.top == "" || !slices.ContainsFunc(f.absolute, func(name string) bool { return tree.Within(f.top, name) }) {
		return ""
	}
	absolute, _ := filepath.Abs(f.dest)
	if filepath.Base(absolute) == path.Base(f.top) || !f.holdsOthers() {
		return ""
	}
	return filepath.Join(f.dest, f.top)
}

// localPath turns a path of api.Origin into this machine's.
func localPath(onSource string) string {
	if filepath.VolumeName(onSource) != "" {
		return filepath.Clean(onSource + "/")
	}
	return filepath.Clean("/" + onSource)
}

func (f *fitting) isDest(onSource string) bool {
	found, err := os.Stat(localPath(onSource))
	return err == nil && os.SameFile(found, f.found)
}

// holdsOthers reports whether the destination may hold a name that the backup's top lacks.
func (f *fitting) holdsOthers() bool {
	return len(f.names) == 0 || slices.ContainsFunc(f.names, func(name string) bool { return f.lookup(name) == nil })
}

// lookup returns nil for what the backup lacks, or has lost.
func (f *fitting) lookup(name string) *tree.Entry {
	e, err := f.snapshot.Lookup(name)
	if kind := vault.KindOf(err); err != nil && kind != vault.NotFound && kind != vault.Damaged {
		f.failure = err
	}
	if err != nil {
		return nil
	}
	return e
}

// holdsUnder reports whether the backup may have anything in a folder.
func (f *fitting) holdsUnder(folder string) bool {
	for e, err := range f.snapshot.Entries(snapshot.Selection{folder}, false) {
		if err != nil && vault.KindOf(err) != vault.Damaged {
			f.failure = err
		}
		if err != nil || e.Path != folder {
			return true
		}
	}
	return false
}
