package source

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// "btrfs send" leaves out even the stubs of nested subvolumes. So for a copy that has come by it, only the live path can tell of them.

// receivedAt returns when the snapshot was made, if it is a btrfs subvolume that was not made directly from the live one, and otherwise zero.
func (s *standIn) receivedAt() time.Time {
	own, err := openNamed(s.osPath, true)
	if err != nil {
		return time.Time{} // the backup meets that error too
	}
	defer own.Close()
	live, err := openNamed(cmp.Or(s.livePath, "/"), true)
	if err != nil {
		return time.Time{} // it need not exist
	}
	defer live.Close()
	if own.isSnapshotOf(live) || !live.isOnBtrfs() {
		return time.Time{}
	}
	return own.subvolumeMade(".")
}

// unsentIn returns the subvolumes and mounts that a live folder has, and of which a received copy has not even the names.
// Each comes with the reason to skip it, or "" if the backup lacks it.
func (d *Disk) unsentIn(dir string, names []string) map[string]string {
	if d.snapshot == nil || d.snapshot.received.IsZero() {
		return nil
	}
	live, err := openNamed(d.Locate(dir), true)
	if err != nil {
		return nil // it has gone since
	}
	defer live.Close()
	unsent, sorted := map[string]string{}, slices.Sorted(slices.Values(names))
	for name, isFolder := range live.subfolders() {
		_, isSent := slices.BinarySearch(sorted, name)
		switch realPath := d.realPath(dir) + "/" + name; {
		case isSent:
		case d.machineMounts[realPath] != nil: // it is not touched, since it may hang
			if !isSystemScratch(d.machineMounts[realPath]) {
				unsent[name] = ""
			}
		case !isFolder:
		case !live.hasSubvolume(name):
			d.seekUnsent(tree.Join(dir, name))
		case live.subvolumeMade(name).After(d.snapshot.received):
		case realPath == d.snapshot.realPath || isPristineCopy(realPath, live):
			unsent[name] = skippedSnapshot
		default:
			unsent[name] = ""
		}
	}
	return unsent
}

// seekUnsent notes those that lie under a live folder which the copy lacks. That may have been renamed since the snapshot.
func (d *Disk) seekUnsent(folder string) {
	if _, excluded := d.patterns.Match(d.top, folder); excluded || d.filter.OneFileSystem {
		return
	}
	for name, skipped := range d.unsentIn(folder, nil) {
		path := tree.Join(folder, name)
		if _, excluded := d.patterns.Match(d.top, path); !excluded && d.unsentNode(path, skipped).Err != nil {
			d.snapshot.unsentBelow.Store(path, true)
		}
	}
}

// unsentPaths returns what seekUnsent has noted. s may be nil.
func (s *standIn) unsentPaths() (paths []string) {
	if s == nil {
		return nil
	}
	for path := range s.unsentBelow.Range {
		paths = append(paths, path.(string))
	}
	slices.Sort(paths)
	return paths
}

// unsentNode stands for one that unsentIn has returned.
func (d *Disk) unsentNode(path, skipped string) Node {
	n := ImpliedFolder(path)
	n.waypoint = true
	switch {
	case d.patterns.empties(d.top, path):
	case d.filter.OneFileSystem:
		n.Skipped = SkippedMount
	case skipped != "":
		n.Skipped = skipped
	default:
		n.Err = errNotInSnapshot
	}
	return n
}
