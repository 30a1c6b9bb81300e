package pack

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Geometry is a pack's erasure code, named by its count of data shards. Every geometry has
// vault.CellFailures parity shards, so all packs survive the same failures. Zero is no geometry.
type Geometry uint8

const (
	// Narrow is 4+2, which fits every cell.
	Narrow Geometry = vault.PackDataShards
	// Wide is 8+2, which large packs get in cells that are large enough.
	Wide Geometry = 8
	// Widest is 12+2, which leaves two spare nodes in the largest cell.
	Widest Geometry = 12
	// MaxShards is the most shards that a pack has.
	MaxShards = int(Widest) + vault.CellFailures
)

// GeometryOf returns the geometry with those counts of shards, or zero if this release knows none.
func GeometryOf(data, parity uint32) Geometry {
	if data < uint32(Narrow) || data > uint32(Widest) || parity != vault.CellFailures {
		return 0
	}
	return Geometry(data)
}

// Data is how many shards hold the chunks' own bytes, and so how many pieces give back a chunk.
func (g Geometry) Data() int { return int(g) }

// Parity is how many shards can be spared.
func (g Geometry) Parity() int { return vault.CellFailures }

// Shards is how many there are in all.
func (g Geometry) Shards() int { return g.Data() + g.Parity() }

// CellNodes is how many nodes a cell needs to place every shard while two of them are down.
func (g Geometry) CellNodes() int { return g.Shards() + vault.CellFailures }

// Level is the lowest format level at which such shards may be written.
func (g Geometry) Level() vault.Level {
	if g == Narrow {
		return vault.FirstLevel
	}
	return vault.WideLevel
}

// Suffices reports whether so many pieces give back a chunk. Without a geometry, none do.
func (g Geometry) Suffices(pieces int) bool { return g != 0 && pieces >= g.Data() }

func (g Geometry) String() string { return fmt.Sprintf("%d+%d", g.Data(), g.Parity()) }

// pieceBytes returns the length of each piece of so many bytes.
func (g Geometry) pieceBytes(whole int) int {
	return int((uint32(whole) + uint32(g) - 1) / uint32(g))
}

// Packs are coded in parallel, so each call keeps to one goroutine.
var coders = func() (all [Widest + 1]func() reedsolomon.Encoder) {
	for g := Narrow; g <= Widest; g++ {
		all[g] = sync.OnceValue(func() reedsolomon.Encoder {
			code, err := reedsolomon.New(g.Data(), g.Parity(), reedsolomon.WithMaxGoroutines(1))
			mustCode(err)
			return code
		})
	}
	return all
}()

func (g Geometry) coder() reedsolomon.Encoder { return coders[g]() }

// mustCode stops on an error that only a wrong count or size of pieces can cause.
func mustCode(err error) {
	if err != nil {
		panic("pack: erasure coding: " + err.Error())
	}
}
