package chunk

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Limits of a cluster's average chunk size.
const (
	MinAverage = 1 << 10
	MaxAverage = 1 << 20
)

const (
	// A chunk is at most this many times the average.
	maxFactor = 4
	// The gear hash forgets a byte after this many more.
	window = 64
)

// Cutter finds content-defined chunk boundaries. They never change for a given
// secret and average. It is safe for concurrent use.
type Cutter struct {
	gear      [256]uint64
	min, max  int
	threshold uint64
}

// CheckAverage refuses a size that cannot be a cluster's average chunk size.
func CheckAverage(average uint64) error {
	if average < MinAverage || average > MaxAverage || bits.OnesCount64(average) != 1 {
		return vault.Errorf(vault.Invalid, "the chunk size must be a power of two from 1KiB to 1MiB, not %d bytes", average)
	}
	return nil
}

// NewCutter returns the cluster's cutter for an average chunk size.
func (c *Codec) NewCutter(average int) (*Cutter, error) {
	if err := CheckAverage(uint64(average)); err != nil {
		return nil, err
	}
	cutter := &Cutter{min: average / 2, max: average * maxFactor, threshold: math.MaxUint64/uint64(average/2) + 1}
	// Not c.Key: that would also be the key of a file that holds the label.
	seed := vault.ChunkKey(sha256.Sum256(append([]byte("lockvault gear table 1"), c.secret[:]...)))
	var stream [len(cutter.gear) * 8]byte
	cipher.NewCTR(newAES(&seed), make([]byte, aes.BlockSize)).XORKeyStream(stream[:], stream[:])
	for i := range cutter.gear {
		cutter.gear[i] = binary.LittleEndian.Uint64(stream[i*8:])
	}
	return cutter, nil
}

// Min returns a size that every chunk but the last exceeds.
func (c *Cutter) Min() int { return c.min }

// Max returns the size of the largest chunk.
func (c *Cutter) Max() int { return c.max }

// Next returns the length of the chunk that starts data. It returns 0 if data
// ends first: the rest is then the last chunk, or needs more bytes after it.
func (c *Cutter) Next(data []byte) int {
	if len(data) <= c.min {
		return 0
	}
	data = data[:min(len(data), c.max)]
	gear, threshold := &c.gear, c.threshold
	var hash uint64
	for _, b := range data[c.min-window : c.min] {
		hash = hash<<1 + gear[b]
	}
	rest := data[c.min:]
	// Four bytes a step, summed apart from hash, keep its dependency chain short.
	for ; len(rest) >= 4; rest = rest[4:] {
		s1 := gear[rest[0]]
		s2 := s1<<1 + gear[rest[1]]
		s3 := s2<<1 + gear[rest[2]]
		s4 := s3<<1 + gear[rest[3]]
		next := hash<<4 + s4
		if hash<<1+s1 < threshold || hash<<2+s2 < threshold || hash<<3+s3 < threshold || next < threshold {
			break
		}
		hash = next
	}
	for i, b := range rest {
		if hash = hash<<1 + gear[b]; hash < threshold {
			return len(data) - len(rest) + i + 1
		}
	}
	if len(data) == c.max {
		return c.max
	}
	return 0
}

// MayEnd reports whether a chunk could end where data does. It reads only the last bytes, so it
// says that Next would return len(data) only of bytes in which an earlier scan found no other end.
func (c *Cutter) MayEnd(data []byte) bool {
	if len(data) <= c.min || len(data) >= c.max {
		return len(data) == c.max
	}
	var hash uint64
	for _, b := range data[len(data)-window:] {
		hash = hash<<1 + c.gear[b]
	}
	return hash < c.threshold
}
