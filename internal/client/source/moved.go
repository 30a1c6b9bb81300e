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
	errMoved    = errors.New("it was renamed or moved here during the backup, and was missed")
	errRestless = errors.New("its entries changed during every search for moved files, so one may have been missed")
	errCovered  = errors.New("a file system was mounted or unmounted here during the backup, and files were missed")
)

// walkLog remembers what a walk has met. A file or folder that is moved from ahead of the walk
// to behind it raises no error, so only a second look at the folders behind can find it.
type walkLog struct {
	began    time.Time
	seed     maphash.Seed
	anyInode bool
	met      []uint64 // the keys of every file and folder
	// leftBy says, for each zone in which folders have changed, until when a file may have left them unseen.
	leftBy  map[zone]time.Time
	lacking bool   // something has vanished from one of those
	mounts  mounts // after the walk
	// isLikeUnmet is set after the walk: see census.unmet.
	isLikeUnmet func(n *Node, born time.Time) bool
	// keepUp, if set, is called before each folder of a look.
	keepUp func()
	// entered has the folders that only a search has met, with their times as it entered them. That is zero if it was too recent to tell.
	entered map[string]time.Time
	// Each folder has its path in paths, as what it shares with the one before and the rest.
	paths   []byte
	last    string
	folders []listedFolder
	open    []openFolder // the last and those above it
}

// zone is a device, by its hash, under one mount. A move out of it makes a copy.
type zone struct {
	device uint32
	mount  string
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
	return walkLog{began: time.Now(), seed: maphash.MakeSeed(), anyInode: anyInode, entered: map[string]time.Time{}}
}

// trait is a way to know a file or folder again.
type trait uint64

const (
	byPath        trait = iota
	byInode             // of a folder, or of a file that has no other name
	byPlace             // its inode, under its path
	bySharedInode       // of a file with several names, once for each that was met
	byLikeness          // its name, size and modification time, which its copy on another mount has too
)

// key hashes one of a node's traits. An inode number that may change counts only with the size and time, if at all.
func (l *walkLog) key(by trait, n *Node) uint64 {
	parts := [5]uint64{uint64(by)}
	if by == byPath || by == byPlace {
		parts[1] = maphash.String(l.seed, n.Path)
	}
	switch _, name := tree.Split(n.Path); {
	case by == byPath || by == byPlace && !l.numbered(n):
	case by == byLikeness:
		parts[1], parts[3], parts[4] = maphash.String(l.seed, name), uint64(n.Size), uint64(n.ModTime.UnixNano())
	case l.numbered(n):
		parts[2], parts[3] = n.Inode, n.Device
	default:
		parts[2], parts[3], parts[4] = n.Inode, uint64(n.Size), uint64(n.ModTime.UnixNano())
	}
	return maphash.Comparable(l.seed, parts)
}

func (l *walkLog) numbered(n *Node) bool { return !l.anyInode && n.Inode != 0 }

func (l *walkLog) meet(n *Node) {
	l.met = append(l.met, l.key(byLikeness, n))
	switch {
	case n.Kind == tree.Dir:
		l.met = append(l.met, l.key(byInode, n), l.key(byPlace, n), l.key(byPath, n))
	case n.Linked:
		l.met = append(l.met, l.key(bySharedInode, n), l.key(byPlace, n))
	case l.numbered(n):
		l.met = append(l.met, l.key(byInode, n))
	default:
		l.met = append(l.met, l.key(byInode, n), l.key(byPlace, n))
	}
}

func (l *walkLog) deviceOf(n *Node) uint32 { return uint32(maphash.Comparable(l.seed, n.Device)) }

func (l *walkLog) describe(n *Node) listedFolder {
	return listedFolder{
		key:     l.key(byPlace, n),
		changed: uint32(maphash.Comparable(l.seed, n.ChangeTime.UnixNano())),
		device:  l.deviceOf(n),
		listed:  uint32(min(max(0, n.listed-l.began.UnixNano())/int64(time.Millisecond), math.MaxUint32)),
		recent:  !l.predates(n.ChangeTime),
	}
}

func (l *walkLog) add(n *Node, vanished bool) {
	if !vanished {
		if l.meet(n); n.Kind != tree.Dir || n.waypoint || n.Err != nil || n.Skipped != "" {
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
	dir, _ := tree.Split(n.Path)
	shared := 0
	if strings.HasPrefix(l.last, dir) {
		shared = len(dir)
	}
	l.paths = append(append(binary.AppendUvarint(l.paths, uint64(shared)), n.Path[shared:]...), 0)
	l.last, l.open = n.Path, append(l.open, openFolder{n.Path, len(l.folders)})
	l.folders = append(l.folders, l.describe(n))
}

// folderPaths yields each folder's index and path.
func (l *walkLog) folderPaths(yield func(int, string) bool) {
	path, rest := "", string(l.paths)
	for i := range l.folders {
		shared, length := binary.Uvarint([]byte(rest[:min(len(rest), binary.MaxVarintLen32)]))
		var name string
		name, rest, _ = strings.Cut(rest[length:], "\x00")
		path = path[:shared] + name
		if !yield(i, path) {
			return
		}
	}
}

// findChanged returns the folders that may have changed since they were last looked at, and notes their times.
// It calls found as soon as it meets each.
func (l *walkLog) findChanged(ctx context.Context, d *Disk, first bool, missed func(path string, why error), found func(path string)) (changed []string) {
	began := time.Now()
	for i, path := range l.folderPaths {
		if ctx.Err() != nil {
			return nil
		}
		if l.keepUp != nil {
			l.keepUp()
		}
		was := l.folders[i]
		n := Node{Entry: tree.Entry{Path: path, Kind: tree.Dir}}
		there := d.restat(&n) == nil && n.Kind == tree.Dir
		switch now := l.describe(&n); {
		case there && now.device != was.device && was.lacking:
			if first {
				missed(path, errCovered)
			}
			continue
		case !there || now.key != was.key:
		case now.changed != was.changed || was.recent:
			changed = append(changed, path)
			found(path)
			l.folders[i].changed, l.folders[i].recent = now.changed, !Settled(&n.Entry).Before(began)
		default:
			continue
		}
		if first {
			l.noteChange(d, path, was)
		}
	}
	return changed
}

// noteChange takes a folder that something may have left before the walk saw it.
func (l *walkLog) noteChange(d *Disk, path string, was listedFolder) {
	until := l.began.Add(time.Duration(was.listed)*time.Millisecond + fineTick)
	if was.lacking || was.listed == math.MaxUint32 {
		until, l.lacking = time.Now(), true
	}
	if in := d.zoneOf(path, was.device); until.After(l.leftBy[in]) {
		l.leftBy[in] = until
	}
}

func (d *Disk) zoneOf(path string, device uint32) zone {
	return zone{device, d.everyMount.holding(d.realPath(path))}
}

// timesMet counts the sightings of a node by one of its traits.
func (l *walkLog) timesMet(by trait, n *Node) int {
	key := l.key(by, n)
	first, _ := slices.BinarySearch(l.met, key)
	count, _ := slices.BinarySearchFunc(l.met[first:], key, func(other, key uint64) int { return cmp.Or(cmp.Compare(other, key), -1) })
	return count
}

func (l *walkLog) hasMet(by trait, n *Node) bool { return l.timesMet(by, n) > 0 }

// predates reports whether a stamp is from before the walk.
func (l *walkLog) predates(stamp time.Time) bool {
	return Settled(&tree.Entry{ChangeTime: stamp}).Before(l.began)
}

// wasMissed reports whether a node of a folder is or holds something that is older than the backup, and that the walk did not meet.
// If the node is in a snapshot that was taken meanwhile, taken says when.
func (l *walkLog) wasMissed(ctx context.Context, d *Disk, in handle, n *Node, taken time.Time) bool {
	if n.Kind != tree.Dir {
		return l.lacksFile(d, in, n, taken)
	}
	if n.waypoint || l.hasMet(byPlace, n) && (l.numbered(n) || l.hasMet(byInode, n) || !l.predates(n.ModTime)) {
		return false
	}
	var made time.Time
	if _, name := tree.Split(n.Path); n.crossing {
		if m := l.mounts[d.realPath(n.Path)]; m != nil && !d.everyMount.has(m) {
			return false
		}
		made = in.subvolumeMade(name)
	}
	switch {
	case !l.predates(made):
		taken = made
	case l.hasMet(byPath, n):
	case !l.numbered(n) && (!l.predates(n.ModTime) || l.hasMet(byLikeness, n)): // it cannot be told from those that were met
	case l.wasThere(d, in, n, taken, l.hasMet(byInode, n)):
		return true
	}
	if taken.IsZero() {
		l.enter(n)
	}
	return d.anyChild(ctx, n, func(in handle, child *Node) bool { return l.wasMissed(ctx, d, in, child, taken) })
}

func (l *walkLog) lacksFile(d *Disk, in handle, n *Node, taken time.Time) bool {
	switch names := l.timesMet(bySharedInode, n); {
	case l.hasMet(byInode, n):
		return !l.predates(n.ChangeTime) && l.wasThere(d, in, n, taken, true)
	// A file that is known only by its path has been replaced if it has other stamps, and yet was not written since.
	case l.hasMet(byPlace, n) && (names > 0 || !l.predates(n.ModTime)):
		return false
	case names == 0:
		return (l.numbered(n) || !l.hasMet(byLikeness, n)) && l.wasThere(d, in, n, taken, false)
	case uint64(names) >= n.links:
		return l.wasThere(d, in, n, taken, true)
	case l.predates(n.ChangeTime): // its folder was moved
		return l.lacking
	}
	// Its bytes are saved under another name. This one is new, unless it can have left a folder unseen.
	return l.wasThere(d, in, n, taken, false) && !n.ChangeTime.After(l.leftBy[d.zoneOf(n.Path, l.deviceOf(n))])
}

// wasThere reports whether a node was there, unmet, when the walk began: itself, or as the original that a move has copied.
// Such a copy may have been given the inode of one that was met and deleted.
func (l *walkLog) wasThere(d *Disk, in handle, n *Node, taken time.Time, inodeMet bool) bool {
	_, name := tree.Split(n.Path)
	birth, err := in.born(name)
	if errors.Is(err, ErrVanished) { // if it was renamed, its folder has changed, and is searched again
		return false
	}
	// A move sets the change time. Where no birth is recorded, a copy that keeps its modification time looks moved too.
	switch born := cmp.Or(birth, slices.MinFunc([]time.Time{n.ModTime, n.ChangeTime}, time.Time.Compare)); {
	case born.Before(taken):
		return false
	case l.predates(born):
		return !inodeMet
	default:
		return l.predates(n.ModTime) && !l.hasMet(byLikeness, n) && (l.isLikeUnmet(n, born) || l.mayHaveCrossed(d, in, n, born))
	}
}

// mayHaveCrossed reports whether a new node may have come by a move that makes a copy with the old time.
// It must have been born before the walk listed the folder that it left. Only a local birth is by this machine's clock.
func (l *walkLog) mayHaveCrossed(d *Disk, in handle, n *Node, born time.Time) bool {
	here, v := d.zoneOf(n.Path, l.deviceOf(n)), in.volume()
	copies := v.local && (v.mapping == overlaid || in.refusesRenames())
	for from, until := range l.leftBy {
		if (copies || here != from) && (!v.local || !born.After(until)) {
			return true
		}
	}
	return false
}

// anyChild reports whether a folder holds something that a walk would save and that passes the test.
func (d *Disk) anyChild(ctx context.Context, dir *Node, test func(in handle, n *Node) bool) bool {
	return d.anyListed(ctx, dir, func(in handle, n *Node) bool { return n.isToSave() && test(in, n) })
}

func (n *Node) isToSave() bool { return n.Kind != 0 && !n.excluded }

// anyListed is anyChild for all that the folder lists.
func (d *Disk) anyListed(ctx context.Context, dir *Node, test func(in handle, n *Node) bool) bool {
	listing, err := d.List(dir)
	if err != nil {
		return false
	}
	defer listing.Close()
	for i := 0; i < listing.Len() && dir.Skipped == "" && ctx.Err() == nil; i++ {
		var one [1]Node
		if listing.Stat(i, one[:]); test(listing.(*diskListing).handle, &one[0]) {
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
