package source

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

var (
	errMoved   = errors.New("it was renamed or moved here during the backup, and its files were missed")
	errCovered = errors.New("a file system was mounted or unmounted here during the backup, and files were missed")
)

// folderLog remembers the folders that a walk has listed. A folder that is moved from ahead of
// the walk to behind it raises no error, so only a second look at those behind can find it.
type folderLog struct {
	began    time.Time
	seed     maphash.Seed
	anyInode bool
	// Each folder has its path in paths, as what it shares with the one before and the rest.
	paths   []byte
	last    string
	folders []listedFolder
	open    []openFolder // the last and those above it
}

type listedFolder struct {
	// These are hashes.
	id, path uint64 // the first, of its device and inode
	changed  uint32
	device   uint16
	lacking  bool // something under it vanished
}

type openFolder struct {
	path  string
	index int
}

func newFolderLog(anyInode bool) folderLog {
	return folderLog{began: time.Now(), seed: maphash.MakeSeed(), anyInode: anyInode}
}

func (l *folderLog) describe(n *Node) listedFolder {
	f := listedFolder{
		id:      maphash.Comparable(l.seed, [2]uint64{n.Device, n.Inode}),
		path:    l.hash(n.Path),
		changed: uint32(maphash.Comparable(l.seed, n.ChangeTime.UnixNano())),
		device:  uint16(maphash.Comparable(l.seed, n.Device)),
	}
	if l.anyInode || n.Inode == 0 {
		f.id = f.path
	}
	return f
}

func (l *folderLog) hash(path string) uint64 { return maphash.String(l.seed, path) }

func (l *folderLog) add(n *Node, vanished bool) {
	if !vanished && (n.Kind != tree.Dir || n.waypoint || n.Err != nil || n.Skipped != "") {
		return
	}
	for len(l.open) > 0 && !tree.Within(n.Path, l.open[len(l.open)-1].path) {
		l.open = l.open[:len(l.open)-1]
	}
	if vanished {
		for _, above := range l.open {
			l.folders[above.index].lacking = true
		}
		return
	}
	dir, _ := tree.Split(n.Path)
	shared := 0
	if strings.HasPrefix(l.last, dir) {
		shared = len(dir)
	}
	l.paths = append(append(binary.AppendUvarint(l.paths, uint64(shared)), n.Path[shared:]...), 0)
	l.last, l.open = n.Path, append(l.open, openFolder{n.Path, len(l.folders)})
	l.folders = append(l.folders, l.describe(n))
}

// recheck looks again at each folder, and searches those that have changed for folders that were missed.
func (l *folderLog) recheck(ctx context.Context, d *Disk, missed func(path string, why error)) {
	var changed []string
	path, rest := "", string(l.paths)
	for _, was := range l.folders {
		shared, length := binary.Uvarint([]byte(rest[:min(len(rest), binary.MaxVarintLen32)]))
		var name string
		name, rest, _ = strings.Cut(rest[length:], "\x00")
		path = path[:shared] + name
		n := Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}}
		if ctx.Err() != nil || d.restat(&n) != nil || n.Kind != tree.Dir {
			continue
		}
		switch now := l.describe(&n); {
		case now.device != was.device && was.lacking:
			missed(path, errCovered)
		case now.id == was.id && now.changed != was.changed:
			changed = append(changed, path)
		}
	}
	if len(changed) == 0 {
		return
	}
	byID := slices.SortedFunc(slices.Values(l.folders), func(a, b listedFolder) int { return cmp.Compare(a.id, b.id) })
	for _, path := range changed {
		d.anyChild(ctx, &Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}}, func(n *Node) bool {
			if n.Kind == tree.Dir && d.places[n.Path] == nil && l.wasMissed(ctx, d, byID, n) {
				missed(n.Path, errMoved)
			}
			return false
		})
	}
}

// wasMissed reports whether a node is or holds a file that is older than the backup, in a folder that the walk did not get.
func (l *folderLog) wasMissed(ctx context.Context, d *Disk, byID []listedFolder, n *Node) bool {
	if n.Kind != tree.Dir {
		return n.ChangeTime.Before(l.began)
	}
	at, listed := slices.BinarySearchFunc(byID, l.describe(n).id, func(f listedFolder, id uint64) int { return cmp.Compare(f.id, id) })
	if n.crossing || listed && (!byID[at].lacking || byID[at].path == l.hash(n.Path)) {
		return false
	}
	return d.anyChild(ctx, n, func(child *Node) bool { return l.wasMissed(ctx, d, byID, child) })
}

// anyChild reports whether a folder holds something that a walk would save and that passes the test.
func (d *Disk) anyChild(ctx context.Context, dir *Node, test func(*Node) bool) bool {
	listing, err := d.List(dir)
	if err != nil {
		return false
	}
	defer listing.Close()
	for i := 0; i < listing.Len() && dir.Skipped == "" && ctx.Err() == nil; i++ {
		var one [1]Node
		if listing.Stat(i, one[:]); one[0].Kind != 0 && !one[0].excluded && test(&one[0]) {
			return true
		}
	}
	return false
}

// restat describes what now has a folder's path.
func (d *Disk) restat(dir *Node) error {
	p, below := d.nearestNamed(dir.Path)
	if len(below) <= maxDirectPath {
		return p.handle.lstat(cmp.Or(below, "."), dir)
	}
	h, err := d.reopen(dir)
	if err == nil {
		h.Close()
	}
	return err
}
