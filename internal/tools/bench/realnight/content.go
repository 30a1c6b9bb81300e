package realnight

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
)

const (
	pageBytes = 4 << 10
	poolBytes = 64 << 20
)

// pool is text that compresses about 2:1. Every page is copied from it, so reading
// a generated file costs about what reading a cached one does.
var pool = sync.OnceValue(func() []byte {
	text, rng := make([]byte, poolBytes+pageBytes), rand.NewChaCha8([32]byte{})
	_, _ = rng.Read(text) // never fails
	for i, b := range text {
		text[i] = 'a' + b&15
	}
	return text
})

// readSeed fills dst from an offset in the endless bytes that a seed stands for.
// Each page opens with a stamp, so no two chunks of the default size are equal.
func readSeed(dst []byte, seed uint64, offset int64) {
	var stamp [8]byte
	for text := pool(); len(dst) > 0; {
		mixed := rand.NewPCG(seed, uint64(offset/pageBytes)).Uint64()
		within := offset % pageBytes
		n := copy(dst, text[mixed%poolBytes:][within:pageBytes])
		if within < int64(len(stamp)) {
			binary.LittleEndian.PutUint64(stamp[:], mixed)
			copy(dst, stamp[within:])
		}
		dst, offset = dst[n:], offset+int64(n)
	}
}

// stretch is a part of a file that comes from one seed.
type stretch struct {
	seed uint64
	from int64 // in the seed's bytes
	end  int64 // in the file
}

// content is one version of a file. It never changes.
type content []stretch

func newContent(rng *rand.Rand, size int64) content { return content{{seed: rng.Uint64(), end: size}} }

func (c content) size() int64 { return c.start(len(c)) }

func (c content) start(i int) int64 {
	if i == 0 {
		return 0
	}
	return c[i-1].end
}

// holding returns the stretch that an offset is in.
func (c content) holding(offset int64) int {
	return sort.Search(len(c), func(i int) bool { return c[i].end > offset })
}

// ReadAt implements io.ReaderAt.
func (c content) ReadAt(dst []byte, offset int64) (n int, err error) {
	for i := c.holding(offset); n < len(dst); i++ {
		if i == len(c) {
			return n, io.EOF
		}
		length := min(int64(len(dst)-n), c[i].end-offset)
		readSeed(dst[n:][:length], c[i].seed, c[i].from+offset-c.start(i))
		n, offset = n+int(length), offset+length
	}
	return n, nil
}

// appendRange appends the bytes of src in [from, to).
func (c content) appendRange(src content, from, to int64) content {
	for i := src.holding(from); from < to; i++ {
		length := min(to, src[i].end) - from
		c = append(c, stretch{src[i].seed, src[i].from + from - src.start(i), c.size() + length})
		from += length
	}
	return c
}

// replace returns the content with new bytes in the place of those in [from, to).
func (c content) replace(from, to int64, with content) content {
	edited := slices.Grow(content(nil), len(c)+2)
	return edited.appendRange(c, 0, from).appendRange(with, 0, with.size()).appendRange(c, to, c.size())
}
