package source

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"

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
}

// counted holds two hashes of a file or folder.
type counted struct {
	place uint64 // its path and inode, and placeMet
	looks uint64 // its kind, size and modification time
}

// placeMet is set in a place that the walk has met.
const placeMet = 1

// TakeCensus comes before the walk. A snapshot needs none, and a further attempt goes by the first one's.
func (r *Review) TakeCensus(ctx context.Context) {
	d := r.disk
	for i := range d.census.entries {
		d.census.entries[i].place &^= placeMet
	}
	if d.snapshot != nil || d.census.entries != nil {
		return
	}
	c := census{seed: maphash.MakeSeed(), anyInode: d.IgnoreInode}
	err := Walk(ctx, d, func(n *Node) error {
		if n.Kind != 0 {
			c.entries = append(c.entries, counted{c.placeOf(n), c.looksOf(n)})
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

func (c *census) meet(n *Node) {
	if c.entries == nil {
		return
	}
	at, found := slices.BinarySearchFunc(c.entries, c.placeOf(n), func(e counted, place uint64) int {
		return cmp.Compare(e.place&^placeMet, place)
	})
	if found {
		c.entries[at].place |= placeMet
	}
}

// unmet follows the walk. It returns a test of whether a node looks like one that had gone when the walk came to it.
func (c *census) unmet() func(*Node) bool {
	var looks []uint64
	for _, e := range c.entries {
		if e.place&placeMet == 0 {
			looks = append(looks, e.looks)
		}
	}
	slices.Sort(looks)
	return func(n *Node) bool {
		if len(looks) == 0 {
			return false
		}
		_, found := slices.BinarySearch(looks, c.looksOf(n))
		return found
	}
}
