package source

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A move may make a copy and delete the original, as in a container that has two folders of one disk as two volumes.
// If it goes from ahead of the walk to behind it, that leaves just what a copy from outside and an unrelated deletion do.
// Only a listing from before the walk tells the two apart: it has a file of the copy's size and time, which the walk did not meet.

// census is such a listing. Its zero value knows nothing.
type census struct {
	seed     maphash.Seed
	anyInode bool
	entries  []counted // by their places
	folders  map[string]*countedFolder
}

// counted holds two hashes of a file or folder.
type counted struct {
	place uint64 // its path and inode, and placeMet
	looks uint64 // its kind, size and modification time
	in    *countedFolder
}

type countedFolder struct {
	path string
	// seenUntil is when the walk had seen all of it, in Unix nanoseconds, or 0 if it did not come to it.
	seenUntil int64
}

// placeMet is set in a place that the walk has met.
const placeMet = 1

// TakeCensus comes before the walk. A snapshot needs none, and a further attempt goes by the first one's.
func (r *Review) TakeCensus(ctx context.Context) {
	d := r.disk
	for i := range d.census.entries {
		d.census.entries[i].place &^= placeMet
	}
	for _, folder := range d.census.folders {
		folder.seenUntil = 0
	}
	if d.snapshot != nil || d.census.entries != nil {
		return
	}
	c := census{seed: maphash.MakeSeed(), anyInode: d.IgnoreInode, folders: map[string]*countedFolder{}}
	err := Walk(ctx, d, func(n *Node) error {
		if n.Kind == tree.Dir {
			c.folders[n.Path] = &countedFolder{path: n.Path}
		}
		if n.Kind != 0 {
			c.entries = append(c.entries, counted{c.placeOf(n), c.looksOf(n), c.above(n.Path)})
		}
		if len(c.entries)%namesAtOnce == 0 {
			Pulse(ctx)
		}
		return nil
	})
	if err == nil { // otherwise the walk meets that error too
		slices.SortFunc(c.entries, func(a, b counted) int { return cmp.Compare(a.place, b.place) })
		d.census = c
	}
}

func (c *census) placeOf(n *Node) uint64 {
	parts := [2]uint64{maphash.String(c.seed, n.Path)}
	if !c.anyInode {
		parts[1] = n.Inode
	}
	return maphash.Comparable(c.seed, parts) &^ placeMet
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
	at, found := slices.BinarySearchFunc(c.entries, c.placeOf(n), func(e counted, place uint64) int {
		return cmp.Compare(e.place&^placeMet, place)
	})
	if found {
		c.entries[at].place |= placeMet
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
	for _, e := range c.entries {
		if e.place&placeMet != 0 || e.in == nil {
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
