package chunk

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"
)

const (
	windowSize = 256 << 10
	// Below this size a frame's header takes what compression gives.
	minCompressed = 64
	// The test for random bytes reads this many runs of this many bytes, spread over the chunk.
	sampleRuns, sampleRunBytes = 64, 16
	// The decoder is faster when it may write a little past the end. It needs 32 bytes, but does not promise that.
	decodeSlack = 64
)

// worthCompressing is false for bytes that look random: two of them, drawn from
// a sample, are equal about one time in 256.
func worthCompressing(plain []byte) bool {
	if len(plain) < minCompressed {
		return false
	}
	var counts [256]uint16
	samples, equalPairs := 0, 0
	step := max(sampleRunBytes, len(plain)/sampleRuns)
	for at := 0; at+sampleRunBytes <= len(plain); at += step {
		for _, b := range plain[at : at+sampleRunBytes] {
			equalPairs += int(counts[b])
			counts[b]++
		}
		samples += sampleRunBytes
	}
	// Bytes that are spread more evenly than by chance follow a pattern too.
	byChance := samples * (samples - 1) / 2 / 256
	return equalPairs > byChance+byChance/8 || equalPairs < byChance-byChance/8
}

// madeApart runs build, in tests, on a goroutine that belongs to no caller. zstd's coders hold channels, and one made
// inside a testing/synctest bubble is fatal to use after it. Elsewhere a caller must not wait: all that ran
// meanwhile would find the pool empty too, and each would queue for a coder of its own.
func madeApart(build func() any) func() any {
	if !testing.Testing() {
		return build
	}
	wanted, made := make(chan struct{}), make(chan any)
	go func() {
		for range wanted {
			made <- build()
		}
	}()
	return func() any {
		wanted <- struct{}{}
		return <-made
	}
}

type compressor struct {
	encoder *zstd.Encoder
	packed  []byte
}

var (
	compressors = sync.Pool{New: madeApart(func() any { return newCompressor(zstd.SpeedFastest) })}
	// Fragments are few, and zstd's next level takes a quarter off the pages of a database's index.
	fragmentCompressors = sync.Pool{New: madeApart(func() any { return newCompressor(zstd.SpeedDefault) })}
)

func newCompressor(level zstd.EncoderLevel) *compressor {
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowSize),
		zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true),
		zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		panic(err) // the options are constant
	}
	return &compressor{encoder: encoder, packed: encoder.EncodeAll([]byte{0}, nil)} // its first use makes its channel
}

// compress returns a frame that is valid until the next call.
func (z *compressor) compress(plain []byte) []byte {
	z.packed = z.encoder.EncodeAll(plain, z.packed[:0])
	return z.packed
}

type decompressor struct {
	decoder *zstd.Decoder
	packed  []byte
}

var decompressors = sync.Pool{New: madeApart(func() any {
	decoder, err := zstd.NewReader(nil,
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxSize), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(err) // the options are constant
	}
	return &decompressor{decoder: decoder}
})}

// decompress appends the contents of z.packed to dst.
func (z *decompressor) decompress(dst []byte) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(z.packed); err != nil {
		return nil, err
	}
	if !header.HasFCS || header.FrameContentSize > MaxSize {
		return nil, errors.New("its frame states no size, or one past the limit")
	}
	start, size := len(dst), int(header.FrameContentSize)
	if cap(dst)-start < size {
		dst = slices.Grow(dst, size+decodeSlack)
	}
	// The caller's room may end with this chunk, and what follows it may be in use.
	plain, err := z.decoder.DecodeAll(z.packed, dst[start:start:min(cap(dst), start+size+decodeSlack)])
	if err != nil {
		return nil, err
	}
	if len(plain) != size {
		return nil, errors.New("its frame is not of the size that it states")
	}
	if size > 0 && &plain[0] != &dst[:start+1][start] {
		return append(dst, plain...), nil
	}
	return dst[:start+size], nil
}
