package source

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A Disk can read a snapshot and save it as the live path. Only place.osPath leads into the snapshot. Names, real paths
// and the table of mounts are as they would be if the snapshot stood at the live path, so patterns, cases and
// rollbacks need not know of it.

const skippedSnapshot = "it is a snapshot"

var errNotInSnapshot = errors.New("it is another file system or subvolume, which the snapshot does not hold: " +
	"back it up by itself, and exclude it here or use --one-file-system")

// standIn is a snapshot that is read in place of the one named path.
type standIn struct {
	osPath, realPath string
	livePath         string // real
	isFile           bool
	isHistory        bool      // see OpenHistory
	received         time.Time // see receivedAt
	unsentBelow      sync.Map  // see seekUnsent
}

// OpenSnapshot is OpenDisk for one path, whose files are read from a snapshot of it. The path itself need not exist.
func OpenSnapshot(snapshot, as string, filter Filter) (*Disk, error) {
	return openStandIn(snapshot, as, filter, false)
}

// OpenHistory is OpenSnapshot for a copy of the path as it once was, perhaps on another machine.
// What is at that path today, or is mounted under it, says nothing about the copy.
func OpenHistory(copied, as string, filter Filter) (*Disk, error) {
	return openStandIn(copied, as, filter, true)
}

func openStandIn(snapshot, as string, filter Filter, isHistory bool) (*Disk, error) {
	if snapshot == "" || as == "" {
		return nil, vault.Errorf(vault.Invalid, "name the snapshot, and the path to save it as")
	}
	info, err := os.Stat(snapshot)
	if err != nil {
		return nil, pathError(snapshot, err)
	}
	if live, err := os.Stat(as); err == nil && !isHistory && live.IsDir() != info.IsDir() {
		return nil, vault.Errorf(vault.Invalid, "%s cannot be saved as %s: only one of them is a folder", snapshot, as)
	}
	realPath := realPathOf(snapshot)
	s := &standIn{osPath: filepath.Clean(filepath.FromSlash(realPath + "/")), realPath: realPath, livePath: realPathOf(as)}
	if s.isFile = !info.IsDir(); !s.isFile && runtime.GOOS == "windows" {
		s.osPath += `\` // without it, the top of a shadow copy is a device
	}
	if s.isHistory = isHistory; isHistory {
		return openDisk([]string{as}, filter, s)
	}
	if (info.IsDir() || info.Mode().IsRegular()) && s.isPlaceholder() {
		return nil, vault.Errorf(vault.Failed,
			"cannot back up %s: it is another file system or subvolume, which %s does not hold: take a snapshot of it by itself", as, snapshot)
	}
	if !s.isFile {
		s.received = s.receivedAt()
	}
	return openDisk([]string{as}, filter, s)
}

// readAt returns where a path of the tree is read from.
func (d *Disk) readAt(path string) string {
	switch {
	case d.snapshot == nil:
		return d.Locate(path)
	case !d.snapshot.isFile:
		return filepath.Join(d.snapshot.osPath, path)
	case path == "":
		return filepath.Dir(d.snapshot.osPath)
	}
	return d.snapshot.osPath
}

// view returns a table in which the mounts under the snapshot replace those under the live path. s may be nil.
func (s *standIn) view(table mounts) mounts {
	if s == nil {
		return table
	}
	seen := mounts{}
	for point, m := range table {
		if point != s.realPath && tree.Within(point, s.realPath) {
			seen[s.livePath+point[len(s.realPath):]] = m
		} else if tree.Within(s.livePath, point) {
			seen[point] = m
		}
	}
	return seen
}

// readMounts returns the mounts as they are now.
func (d *Disk) readMounts() mounts { return d.snapshot.view(readMounts()) }

// lackedBySnapshot says why a node is only a placeholder for what the live path has there: as a reason to skip it,
// or as an error. Either way the backup records that it lacks the path, so that a rollback spares it.
func (d *Disk) lackedBySnapshot(in handle, n *Node) (skipped string, err error) {
	if d.snapshot == nil || n.mounted {
		return "", nil
	}
	m := d.machineMounts[d.realPath(n.Path)]
	if d.snapshot.isHistory {
		m = nil
	}
	switch {
	case m == nil && !in.isStub(n), d.patterns.empties(d.top, n.Path):
		return "", nil
	case d.filter.OneFileSystem, m != nil && isSystemScratch(m):
		return SkippedMount, nil
	case m != nil && slices.Contains([]string{"proc", "sysfs"}, m.FSType):
		return skippedKernel, nil
	case m == nil && isSiblingOrGone(in, d.Locate(n.Path)), d.realPath(n.Path) == d.snapshot.realPath:
		return skippedSnapshot, nil
	}
	return "", errNotInSnapshot
}

// isSiblingOrGone reports whether a stub stands for another snapshot of the same subvolume, or for one that has been
// deleted. Only the origin itself can show that. in is the stub's folder.
func isSiblingOrGone(in handle, livePath string) bool {
	origin, err := openNamed(filepath.Dir(livePath), true)
	if err != nil {
		return false
	}
	defer origin.Close()
	if !in.isSnapshotOf(origin) {
		return false
	}
	if in.hidesNoFiles(filepath.Base(livePath)) {
		return true
	}
	// Only root can ask that. To others, a name that has gone may have been renamed.
	return isPristineCopy(livePath, origin)
}

// isPristineCopy reports whether a path is an unchanged snapshot of the subvolume that holds origin.
func isPristineCopy(path string, origin handle) bool {
	h, err := openNamed(path, true)
	if err != nil {
		return false
	}
	defer h.Close()
	return h.isPristine() && h.isSnapshotOf(origin)
}

// isPlaceholder reports whether the snapshot's path only stands where the live path has another subvolume or file system.
func (s *standIn) isPlaceholder() bool {
	h, own, err := openAndStat(s.realPath)
	if err != nil {
		return false // the backup meets that error too
	}
	defer h.Close()
	if h.isStub(&own) {
		return true
	}
	table := readMounts()
	point := table.holding(s.livePath)
	above, _ := tree.Split(point)
	// A snapshot of the folder above the mount point has the same names from there on.
	copyAbove, sameNames := strings.CutSuffix(s.realPath, s.livePath[len(above):])
	if point == "" || !sameNames || table.holding(s.realPath) != table.holding(copyAbove) {
		return false
	}
	outer, outerNode, err := openAndStat(copyAbove)
	if err != nil {
		return false
	}
	defer outer.Close()
	if outerNode.Device != own.Device {
		return false
	}
	if names, _ := h.names(); len(names) == 0 && own.Size == 0 { // a file has no names
		return true
	}
	live, liveNode, err := openAndStat(above)
	if err != nil {
		return false
	}
	defer live.Close()
	return liveNode.Device != outerNode.Device && liveNode.Inode == outerNode.Inode && outer.isSnapshotOf(live)
}

func openAndStat(realPath string) (h handle, n Node, err error) {
	if h, err = openNamed(cmp.Or(realPath, "/"), false); err != nil {
		return h, n, err
	}
	if err = h.Stat(&n); err != nil {
		h.Close()
	}
	return h, n, err
}

// snapshotMount returns api.Coverage.SnapshotMount.
func (d *Disk) snapshotMount() []byte {
	if d.snapshot == nil {
		return nil
	}
	return []byte(d.machineMounts.holding(d.snapshot.realPath))
}

// CheckSnapshot fails if the snapshot is a bare mount point, or lies under one, where the last backup's was mounted.
func (r *Review) CheckSnapshot(last *api.Coverage) error {
	d, point := r.disk, string(last.GetSnapshotMount())
	if d.snapshot == nil || point == "" || !tree.Within(d.snapshot.realPath, point) || d.machineMounts[point] != nil {
		return nil
	}
	return vault.Errorf(vault.Failed,
		"no backup was made: nothing is mounted at %s, where the last snapshot was; if that is right, use --allow-empty", point)
}

// openOrigin opens the live path, if the snapshot's files are to be judged on its ground: see mirroredFile.
// snapshot is open at the node.
func (d *Disk) openOrigin(snapshot handle, n *Node) (live handle, device uint64, found bool) {
	if d.snapshot == nil || d.places[n.Path] == nil || snapshot.listsChanges() {
		return live, 0, false
	}
	live, err := openNamed(cmp.Or(d.snapshot.livePath, "/"), n.Kind == tree.Dir)
	if err != nil {
		return live, 0, false
	}
	var now Node
	if live.Stat(&now) != nil || now.Device == n.Device || now.Inode != n.Inode || !snapshot.isSnapshotOf(live) {
		live.Close()
		return live, 0, false
	}
	return live, now.Device, true
}
