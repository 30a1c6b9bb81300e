package source

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/cores"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A move may make a copy and delete the original, as in a container that has two folders of one disk as two volumes.
// If it goes from ahead of the walk to behind it, that leaves just what a copy from outside and an unrelated deletion do.
// Only a listing from before the walk tells the two apart: it has a file of the copy's size and time, which the walk did not meet.

// census is such a listing. Its zero value knows nothing.
type census struct {
	seed     maphash.Seed
	anyInode bool
	entries  []counted // in the walk's order
	folders  map[string]*countedFolder
	// The walk has met all entries before next, and then the places in others. On a disk at rest there are none.
	next   int
	others []uint64
}

// counted holds two hashes of a file or folder.
type counted struct {
	place uint64 // its path and inode
	looks uint64 // its kind, size and modification time
	in    *countedFolder
}

type countedFolder struct {
	path string
	// seenUntil is when the walk had seen all of it, in Unix nanoseconds, or 0 if it did not come to it.
	seenUntil int64
}

// One core lists fewer than manyEntries in less time than a backup waits for the cluster.
const manyEntries = 16 << 10

// Walk takes the census, and then walks a tree that shows the review's disk. If no folder changed
// meanwhile, nothing can have moved past the census, and its nodes stand for the walk's. That spares listing the disk twice.
func (r *Review) Walk(ctx context.Context, t Tree, visit func(*Node) error) error {
	began := time.Now()
	listed := r.takeCensus(ctx)
	if recall := r.disk.recall.Load(); recall != nil {
		recall.walking.Store(true)
		defer r.disk.recall.Store(nil)
	}
	if t != Tree(r.disk) || listed == nil || !r.disk.stoodStill(listed, began) {
		return Walk(ctx, t, visit)
	}
	for i, n := range listed {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := visit(n); err != nil {
			return err
		}
		listed[i] = nil
	}
	return nil
}

// showsChanges reports whether every change to a folder's names moves its change time.
func (v volume) showsChanges() bool { return v.local && v.changeTime == kept && !v.settable }

// stoodStill reports whether each folder among the nodes is known to hold the names that it held at some time before they were listed.
func (d *Disk) stoodStill(listed []*Node, since time.Time) bool {
	trusted := map[uint64]bool{}
	for _, p := range d.places {
		if p.named && p.node.Kind == tree.Dir {
			trusted[p.node.Device] = d.volumeOf(p.node.Device, p.handle).showsChanges()
		}
	}
	return !slices.ContainsFunc(listed, func(n *Node) bool {
		if n.Kind != tree.Dir || n.waypoint {
			return errors.Is(n.Err, ErrVanished)
		}
		now := Node{Entry: tree.Entry{Path: n.Path, Kind: tree.Dir}}
		return !trusted[n.Device] || n.Err != nil || d.restat(&now) != nil || now.Device != n.Device || now.Inode != n.Inode ||
			!now.ChangeTime.Equal(n.ChangeTime) || !Settled(&now.Entry).Before(since)
	})
}

// takeCensus returns the nodes in order, unless they take more memory than a walk may read ahead.
// A snapshot needs no census, and a further attempt goes by the first one's.
func (r *Review) takeCensus(ctx context.Context) (listed []*Node) {
	d := r.disk
	d.census.next, d.census.others = 0, nil
	for _, folder := range d.census.folders {
		folder.seenUntil = 0
	}
	if d.snapshot != nil || d.census.entries != nil {
		return nil
	}
	nodes, attributeBytes := 0, 0
	c := census{seed: maphash.MakeSeed(), anyInode: d.IgnoreInode, folders: map[string]*countedFolder{}}
	err := Walk(ctx, d, func(n *Node) error {
		if n.Kind == tree.Dir {
			c.folders[n.Path] = &countedFolder{path: n.Path}
		}
		if n.Kind != 0 {
			c.entries = append(c.entries, counted{c.placeOf(n), c.looksOf(n), c.above(n.Path)})
		}
		nodes, attributeBytes = nodes+1, attributeBytes+tree.XattrBytes(n.Xattrs)
		if nodes > maxNodesAhead || attributeBytes > maxAttributesAhead {
			listed = nil
		} else {
			listed = append(listed, n)
		}
		if nodes == manyEntries {
			cores.Need()
			d.recall.Store(newRecall())
		}
		if len(c.entries)%namesAtOnce == 0 {
			Pulse(ctx)
		}
		return nil
	})
	if err != nil { // the walk meets that error too
		return nil
	}
	d.census = c
	return listed
}

func (c *census) placeOf(n *Node) uint64 {
	parts := [2]uint64{maphash.String(c.seed, n.Path)}
	if !c.anyInode {
		parts[1] = n.Inode
	}
	return maphash.Comparable(c.seed, parts)
}

func (c *census) looksOf(n *Node) uint64 {
	parts := [3]int64{int64(n.Kind), n.ModTime.UnixNano()}
	if n.Kind == tree.File {
		parts[2] = n.Size
	}
	return maphash.Comparable(c.seed, parts)
}

func (c *census) above(path string) *countedFolder {
	dir, _ := tree.Split(path)
	return c.folders[dir]
}

// meet takes each node of the walk.
func (c *census) meet(n *Node, vanished bool) {
	in := c.above(n.Path)
	if in == nil {
		return
	}
	if vanished {
		in.seenUntil = time.Now().UnixNano()
		return
	}
	if folder := c.folders[n.Path]; folder != nil {
		folder.seenUntil = n.listed
	}
	if place := c.placeOf(n); c.next < len(c.entries) && c.entries[c.next].place == place {
		c.next++
	} else {
		c.others = append(c.others, place)
	}
}

// departure is where and when an entry of the census went unmet.
type departure struct {
	from       string // the nearest folder above it that is still there
	withFolder bool   // that is not its own
	by         int64  // in Unix nanoseconds
}

// mayHaveLedTo tells a move from copies of one template that come and go. A move makes its copy before it deletes,
// and makes none within a volume, whose top stays.
func (d departure) mayHaveLedTo(n *Node, born time.Time) bool {
	dir, _ := tree.Split(n.Path)
	sameVolume := dir == d.from || (d.withFolder || n.Kind == tree.Dir) && tree.Within(n.Path, d.from)
	return !sameVolume && born.UnixNano() <= d.by
}

func (c *census) departureFrom(d *Disk, own *countedFolder) (left departure) {
	for folder := own; ; folder = c.above(folder.path) {
		left = departure{from: folder.path, withFolder: folder != own, by: cmp.Or(left.by, folder.seenUntil)}
		if d.places[folder.path] != nil || folder.seenUntil != 0 && d.restat(&Node{Entry: tree.Entry{Path: folder.path, Kind: tree.Dir}}) == nil {
			return left
		}
	}
}

// unmet follows the walk. It returns a test of whether a new node may be the moved copy of one that the walk did not meet.
func (c *census) unmet(d *Disk) func(n *Node, born time.Time) bool {
	byFolder, byLooks := map[*countedFolder]*departure{}, map[uint64][]*departure{}
	slices.Sort(c.others)
	for _, e := range c.entries[c.next:] {
		if _, met := slices.BinarySearch(c.others, e.place); met || e.in == nil {
			continue
		}
		if byFolder[e.in] == nil {
			byFolder[e.in] = new(c.departureFrom(d, e.in))
		}
		byLooks[e.looks] = append(byLooks[e.looks], byFolder[e.in])
	}
	return func(n *Node, born time.Time) bool {
		return len(byLooks) > 0 && slices.ContainsFunc(byLooks[c.looksOf(n)], func(left *departure) bool { return left.mayHaveLedTo(n, born) })
	}
}
