package source

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

var (
	errMoved   = errors.New("it was renamed or moved here during the backup, and was missed")
	errCovered = errors.New("a file system was mounted or unmounted here during the backup, and files were missed")
)

// walkLog remembers what a walk has met. A file or folder that is moved from ahead of the walk
// to behind it raises no error, so only a second look at the folders behind can find it.
type walkLog struct {
	began    time.Time
	seed     maphash.Seed
	anyInode bool
	met      []uint64 // the keys of every file and folder
	// devices holds those of the folders. bound says that one is mounted in two places.
	devices map[uint64]bool
	bound   bool
	// leftBy says, by the hash of each device on which folders have changed, until when a file may have left them unseen.
	leftBy map[uint32]time.Time
	// Each folder has its path in paths, as what it shares with the one before and the rest.
	paths   []byte
	last    string
	folders []listedFolder
	open    []openFolder // the last and those above it
}

type listedFolder struct {
	// These are hashes.
	key     uint64
	changed uint32
	device  uint32

	listed  uint32 // in milliseconds since the walk began
	lacking bool   // something under it vanished
	recent  bool   // a further change may have left its time as it was
}

type openFolder struct {
	path  string
	index int
}

func newWalkLog(anyInode bool) walkLog {
	return walkLog{began: time.Now(), seed: maphash.MakeSeed(), anyInode: anyInode, devices: map[uint64]bool{}}
}

// keys returns what a node is known by: a folder only in its place, a file anywhere.
// Without inode numbers, a file has its path, and its size and time in case it moves.
func (l *walkLog) keys(n *Node) (key, other uint64) {
	path := maphash.String(l.seed, n.Path)
	switch numbered := !l.anyInode && n.Inode != 0; {
	case n.Kind == tree.Dir && numbered:
		key = maphash.Comparable(l.seed, [3]uint64{n.Device, n.Inode, path})
	case n.Kind == tree.Dir:
		key = path
	case numbered:
		key = maphash.Comparable(l.seed, [2]uint64{n.Device, n.Inode})
	default:
		return path, l.likeness(n)
	}
	return key, key
}

// likeness is what a file shares with its copy on another mount.
func (l *walkLog) likeness(n *Node) uint64 {
	return maphash.Comparable(l.seed, [2]int64{n.Size, n.ModTime.UnixNano()})
}

func (l *walkLog) deviceOf(n *Node) uint32 { return uint32(maphash.Comparable(l.seed, n.Device)) }

func (l *walkLog) describe(n *Node) listedFolder {
	key, _ := l.keys(n)
	return listedFolder{
		key:     key,
		changed: uint32(maphash.Comparable(l.seed, n.ChangeTime.UnixNano())),
		device:  l.deviceOf(n),
		listed:  uint32(min(max(0, n.listed-l.began.UnixNano())/int64(time.Millisecond), math.MaxUint32)),
		recent:  Settled(&n.Entry).After(l.began),
	}
}

func (l *walkLog) add(n *Node, vanished bool) {
	if !vanished {
		key, _ := l.keys(n)
		if l.met = append(l.met, key); n.Kind != tree.Dir {
			l.met = append(l.met, l.likeness(n))
		}
		if n.Kind != tree.Dir || n.waypoint || n.Err != nil || n.Skipped != "" {
			return
		}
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
	l.bound, l.devices[n.Device] = l.bound || n.crossing && l.devices[n.Device], true
	dir, _ := tree.Split(n.Path)
	shared := 0
	if strings.HasPrefix(l.last, dir) {
		shared = len(dir)
	}
	l.paths = append(append(binary.AppendUvarint(l.paths, uint64(shared)), n.Path[shared:]...), 0)
	l.last, l.open = n.Path, append(l.open, openFolder{n.Path, len(l.folders)})
	l.folders = append(l.folders, l.describe(n))
}

// recheck looks again at each folder, and searches those that have changed for what was missed.
func (l *walkLog) recheck(ctx context.Context, d *Disk, missed func(path string, why error)) {
	var changed []string
	l.leftBy = map[uint32]time.Time{}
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
		case now.key == was.key && (now.changed != was.changed || was.recent):
			until := l.began.Add(time.Duration(was.listed)*time.Millisecond + fineTick)
			if was.lacking || was.listed == math.MaxUint32 {
				until = time.Now()
			}
			if changed = append(changed, path); until.After(l.leftBy[now.device]) {
				l.leftBy[now.device] = until
			}
		}
	}
	if len(changed) == 0 {
		return
	}
	slices.Sort(l.met)
	l.bound = l.bound && len(changed) > 1
	for _, path := range changed {
		d.anyChild(ctx, &Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}}, func(in handle, n *Node) bool {
			if d.places[n.Path] == nil && l.wasMissed(ctx, d, in, n) {
				missed(n.Path, errMoved)
			}
			return false
		})
	}
}

func (l *walkLog) hasMet(key uint64) bool {
	_, found := slices.BinarySearch(l.met, key)
	return found
}

// wasMissed reports whether a node of a folder is or holds a file that is older than the backup, and that the walk did not meet.
func (l *walkLog) wasMissed(ctx context.Context, d *Disk, in handle, n *Node) bool {
	key, other := l.keys(n)
	// A file that is known only by its path has been replaced if it has other stamps, and yet was not written since.
	if n.crossing || l.hasMet(other) || l.hasMet(key) && !Settled(&tree.Entry{ChangeTime: n.ModTime}).Before(l.began) {
		return false
	}
	if n.Kind == tree.Dir {
		return d.anyChild(ctx, n, func(in handle, child *Node) bool { return l.wasMissed(ctx, d, in, child) })
	}
	// A move sets the change time. Where no birth is recorded, a copy that keeps its modification time looks moved too.
	_, name := tree.Split(n.Path)
	born := cmp.Or(in.born(name), slices.MinFunc([]time.Time{n.ModTime, n.ChangeTime}, time.Time.Compare))
	if n.ModTime.Before(born) && !l.hasMet(l.likeness(n)) && l.mayHaveCrossed(n, born, in.volume().local) {
		born = n.ModTime
	}
	return Settled(&tree.Entry{ChangeTime: born}).Before(l.began)
}

// mayHaveCrossed reports whether a new file may have been moved from another mount, which makes a copy with the old time.
// It must have been born before the walk listed the folder that it left. Only a local birth is by this machine's clock.
func (l *walkLog) mayHaveCrossed(n *Node, born time.Time, local bool) bool {
	for device, until := range l.leftBy {
		if (l.bound || device != l.deviceOf(n)) && (!local || !born.After(until)) {
			return true
		}
	}
	return false
}

// anyChild reports whether a folder holds something that a walk would save and that passes the test.
func (d *Disk) anyChild(ctx context.Context, dir *Node, test func(in handle, n *Node) bool) bool {
	listing, err := d.List(dir)
	if err != nil {
		return false
	}
	defer listing.Close()
	for i := 0; i < listing.Len() && dir.Skipped == "" && ctx.Err() == nil; i++ {
		var one [1]Node
		if listing.Stat(i, one[:]); one[0].Kind != 0 && !one[0].excluded && test(listing.(*diskListing).handle, &one[0]) {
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
