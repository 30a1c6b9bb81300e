package fleet

import (
	"math"
	"math/rand/v2"
)

// newRand returns the stream for one purpose, thing and night of a seed.
func newRand(seed uint64, purpose, thing, night int) *rand.Rand {
	return rand.New(rand.NewPCG(seed*0x9e3779b97f4a7c15+uint64(purpose), uint64(thing)<<20|uint64(night)))
}

// The purposes that have their own random streams.
const (
	forLibrary = iota
	forMachine
	forChange
	forPatch
	forSchedule
)

// fill writes new text-like bytes that compress about 2:1 in 1 KiB chunks:
// fresh words over 32 letters, and repeats of recent ones.
func fill(rng *rand.Rand, dst []byte) {
	const reach = 256
	for at := 0; at < len(dst); {
		draw := rng.Uint64()
		for range min(10, len(dst)-at) {
			dst[at] = 'A' + byte(draw&31)
			draw >>= 5
			at++
		}
		if draw&7 == 0 && at >= reach {
			length := 25 + int(draw>>3&31)
			from := at - length - int(draw>>8&63)*3
			at += copy(dst[at:], dst[from:from+length])
		}
	}
}

func newContent(rng *rand.Rand, size int) []byte {
	data := make([]byte, size)
	fill(rng, data)
	return data
}

// longTail draws from a log-normal distribution with mean 1.
func longTail(rng *rand.Rand, sigma float64) float64 {
	return math.Exp(sigma*rng.NormFloat64() - sigma*sigma/2)
}

func between(rng *rand.Rand, low, high float64) float64 { return low + (high-low)*rng.Float64() }
