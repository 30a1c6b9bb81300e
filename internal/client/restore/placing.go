package restore

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Before its first rename into an empty destination, a restore leaves a note in the staging. A later try
// that finds it touches nothing that is in place. It checks and completes the rest, as any resume does.

const (
	noteVersion = 3
	noteSuffix  = ".whole"
	// maxNoteBytes bounds what is read of one. It fits millions of names.
	maxNoteBytes = 128 << 20
)

var errEarlierTry = errors.New("in an earlier try of this restore")

// note is what a try had to report. The paths that it was about to rename follow it, each with a zero byte after it.
type note struct {
	Version                                  uint8
	Files, Bytes, Missed, Owners, Attributes uint64
	Flawed                                   bool
}

// unplaced lists the entries of a staged folder, without the restore's own.
func (d *destination) unplaced(staged handle) ([]string, error) {
	names, err := staged.names()
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, d.prefix) }), err
}

// writeNote must succeed before the first rename, or a try that stops could not be resumed.
func (j *job) writeNote() error {
	r := &j.result
	counts := note{noteVersion, r.Files, r.Bytes, r.Missed, r.Owners.Count, r.Attributes.Count, j.firstFlaw != nil}
	raw, _ := binary.Append(nil, binary.BigEndian, counts)
	for _, path := range j.toRename(j.staging, j.root, "", slices.Clone(j.placed)) {
		raw = append(append(raw, path...), 0)
	}
	name := j.prefix + noteSuffix
	_ = j.staging.unlink(name + ".new") // an earlier try may have left it
	file, err := j.staging.createFile(name+".new", false)
	if err != nil {
		return err
	}
	if err := errors.Join(file.writeAt(raw, 0), file.close()); err != nil {
		return err
	}
	return j.staging.rename(name+".new", j.staging, name)
}

// toRename adds the paths of what is staged for a folder of an empty destination, and for the volumes and their own folders in it.
func (j *job) toRename(staged, present handle, path string, paths []string) []string {
	names, _ := j.unplaced(staged)
	for _, name := range names {
		below := tree.Join(path, name)
		folder, err := present.openFolder(name)
		if err != nil {
			paths = append(paths, below)
			continue
		}
		if v := j.volumes[below]; v != nil {
			paths = j.toRename(v.staging, folder, below, paths)
		} else if from, err := staged.openFolder(name); err == nil {
			paths = j.toRename(from, folder, below, paths)
			_ = from.close()
		}
		_ = folder.close()
	}
	return paths
}

// findPlaced sets placed, if the destination would be empty but for what an earlier try has renamed into it.
func (d *destination) findPlaced() {
	staging := d.stagingIn(d.root)
	if staging == nil {
		return
	}
	defer func() { _ = staging.close() }()
	f := &finder{destination: d}
	if f.noted = d.readNote(*staging); f.search(d.root, d.before, staging, "", false) {
		slices.SortFunc(f.found, tree.Compare)
		d.placed = f.found
	}
}

// stagingIn opens this restore's staging in a folder, if it has one.
func (d *destination) stagingIn(folder handle) *handle {
	if found, err := folder.stat(d.name); err == nil && found.private() {
		if staging, err := folder.openFolder(d.name); err == nil {
			return &staging
		}
	}
	return nil
}

// readNote sets earlier, and returns the paths in order.
func (d *destination) readNote(staging handle) []string {
	raw := readOwn(staging, d.prefix+noteSuffix)
	size, err := binary.Decode(raw, binary.BigEndian, &d.earlier)
	if err != nil || d.earlier.Version != noteVersion {
		return nil
	}
	paths := strings.Split(string(raw[size:]), "\x00")
	return slices.SortedFunc(slices.Values(paths[:len(paths)-1]), tree.Compare)
}

// writeOwn makes one of the restore's own files, and syncs it.
func writeOwn(staging handle, name, text string) error {
	file, err := staging.createFile(name, false)
	if err != nil {
		return err
	}
	return errors.Join(file.writeAt([]byte(text), 0), file.sync(), file.close())
}

// readOwn returns the content of one of the restore's own files, or nil.
func readOwn(staging handle, name string) []byte {
	found, err := staging.stat(name)
	if err != nil || found.size > maxNoteBytes {
		return nil
	}
	file, err := staging.openFile(name)
	if err != nil {
		return nil
	}
	defer func() { _ = file.close() }()
	raw := make([]byte, found.size)
	if !file.readAt(raw, 0) {
		return nil
	}
	return raw
}

// finder goes through a destination for the paths of a note.
type finder struct {
	*destination
	noted []string
	found snapshot.Selection
}

// search reports whether a folder holds nobody else's files. staged may be nil. One of a volume's own folders may hold anything.
func (f *finder) search(folder handle, of status, staged *handle, path string, ofVolume bool) bool {
	names, err := folder.names()
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		below := tree.Join(path, name)
		switch at, noted := slices.BinarySearchFunc(f.noted, below, tree.Compare); {
		case noted && lacks(staged, name):
			f.found = append(f.found, below)
			return false
		case !noted && at < len(f.noted) && tree.Within(f.noted[at], below):
			return !f.searchBelow(folder, of, staged, below, ofVolume || isSystemFolder(name))
		}
		return !ofVolume && !isBlank(folder, of, []string{name})
	})
}

func (f *finder) searchBelow(in handle, parent status, stagedAbove *handle, path string, ofVolume bool) bool {
	_, name := tree.Split(path)
	found, err := in.stat(name)
	if err != nil || !ofVolume && !found.startsVolume(parent) {
		return false
	}
	folder, err := in.openFolder(name)
	if err != nil {
		return false
	}
	defer func() { _ = folder.close() }()
	staged := f.stagingIn(folder)
	if staged == nil && stagedAbove != nil {
		if below, err := stagedAbove.openFolder(name); err == nil {
			staged = &below
		}
	}
	if staged != nil {
		defer func() { _ = staged.close() }()
	}
	return f.search(folder, found, staged, path, ofVolume)
}

func lacks(folder *handle, name string) bool {
	if folder == nil {
		return true
	}
	_, err := folder.stat(name)
	return errors.Is(err, fs.ErrNotExist)
}

// dropNote comes before a try that has nothing in place changes the staging.
func (d *destination) dropNote() error {
	if lacks(&d.staging, d.prefix+noteSuffix) {
		return nil
	}
	return errors.Join(d.staging.unlink(d.prefix+noteSuffix), d.staging.sync())
}

// recall adds to the result what an earlier try fell short of, which may lie in what it has placed.
func (j *job) recall() {
	r, n := &j.result, &j.earlier
	if n.Missed > r.Missed {
		r.Files, r.Bytes, r.ReusedBytes, r.Missed = n.Files, n.Bytes, min(r.ReusedBytes, n.Bytes), n.Missed
		j.firstCause = errors.New("what an earlier try of this restore left out")
	}
	if n.Flawed && j.firstFlaw == nil {
		j.firstFlaw = errors.New("a path that an earlier try of this restore has placed")
	}
	for shortfall, count := range map[*Shortfall]uint64{&r.Owners: n.Owners, &r.Attributes: n.Attributes} {
		if count > shortfall.Count {
			*shortfall = Shortfall{Count: count, Why: errEarlierTry}
		}
	}
}
