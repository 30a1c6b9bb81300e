package index

import (
	"hash/maphash"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// generation is what a hub has learnt in one span of time. A nil one is empty.
//
// Every chunk of a site's backups is sought here about six times, by one goroutine, and a Go map spent nearly all of
// that waiting for memory. Here a miss reads only the cells, which fit a processor's cache, and a hit is mostly of a
// recent entry.
type generation struct {
	// cells is an open hash table, at most half full. Each is zero, or has some bits of a hash and an entry's place
	// plus one.
	cells   []uint32
	entries []remembered
}

type remembered struct {
	id vault.ChunkID
	known
	dropped bool
}

const (
	placeMask  = 2*generationChunks - 1
	leastCells = 1 << 8
)

var generationSeed = maphash.MakeSeed()

// newGeneration has room for so many chunks, and grows up to generationChunks.
func newGeneration(chunks int) *generation {
	cells := leastCells
	for cells < 2*chunks {
		cells *= 2
	}
	return &generation{cells: make([]uint32, cells), entries: make([]remembered, 0, cells/2)}
}

// size counts the dropped chunks too.
func (g *generation) size() int {
	if g == nil {
		return 0
	}
	return len(g.entries)
}

// seek returns a chunk's entry, or else the free cell for it and the bits that the cell is to have.
func (g *generation) seek(id *vault.ChunkID) (entry *remembered, free *uint32, bits uint32) {
	hash, mask := maphash.Bytes(generationSeed, id[:]), uint64(len(g.cells)-1)
	bits = uint32(hash>>32) &^ placeMask
	for at := hash; ; at++ {
		cell := &g.cells[at&mask]
		if *cell == 0 {
			return nil, cell, bits
		}
		if *cell&^placeMask == bits {
			if entry = &g.entries[*cell&placeMask-1]; entry.id == *id {
				return entry, nil, 0
			}
		}
	}
}

func (g *generation) get(id vault.ChunkID) (known, bool) {
	if g != nil {
		if entry, _, _ := g.seek(&id); entry != nil && !entry.dropped {
			return entry.known, true
		}
	}
	return known{}, false
}

// put may be called only while the size is under generationChunks.
func (g *generation) put(id vault.ChunkID, k known) {
	if 2*len(g.entries) >= len(g.cells) {
		g.grow()
	}
	entry, free, bits := g.seek(&id)
	if entry != nil {
		entry.known, entry.dropped = k, false
		return
	}
	g.entries = append(g.entries, remembered{id: id, known: k})
	*free = bits | uint32(len(g.entries))
}

func (g *generation) grow() {
	g.cells = make([]uint32, 2*len(g.cells))
	g.entries = append(make([]remembered, 0, len(g.cells)/2), g.entries...)
	for i := range g.entries {
		_, free, bits := g.seek(&g.entries[i].id)
		*free = bits | uint32(i+1)
	}
}

func (g *generation) drop(id vault.ChunkID) {
	if g != nil {
		if entry, _, _ := g.seek(&id); entry != nil {
			entry.dropped = true
		}
	}
}
