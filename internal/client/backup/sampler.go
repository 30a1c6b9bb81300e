package backup

import (
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/client/disk"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Neighbouring chunks are checked by one read of about sampleBytes at most, and so many reads run at once.
const sampleBytes, samplesAtOnce = 1 << 20, 8

// sampler checks that a disk still has some of the parent's chunks and holes, beside the rest of the backup.
// A chunk's key is a hash of its bytes, so nothing is fetched. A difference fails the run with a missedWrite.
type sampler struct {
	of         *run
	checks     errgroup.Group
	chunks     []tree.Extent // the next read
	start, end int64
}

func newSampler(r *run) *sampler {
	s := &sampler{of: r}
	s.checks.SetLimit(samplesAtOnce)
	return s
}

// Check takes ranges in order.
func (s *sampler) Check(offset int64, old tree.Extent) {
	if old.IsHole() {
		s.begin(old.Length, func() error { return s.checkHole(offset, old.Length) })
		return
	}
	if offset != s.end || s.end-s.start >= sampleBytes {
		s.beginChunks()
		s.start = offset
	}
	s.chunks, s.end = append(s.chunks, old), offset+old.Length
}

func (s *sampler) beginChunks() {
	if chunks, start, length := s.chunks, s.start, s.end-s.start; len(chunks) > 0 {
		s.begin(length, func() error { return s.checkChunks(start, length, chunks) })
	}
	s.chunks = nil
}

func (s *sampler) begin(length int64, check func() error) {
	s.of.readBytes.Add(uint64(length))
	s.checks.Go(func() error {
		s.of.check(check())
		return nil
	})
}

func (s *sampler) wait() {
	s.beginChunks()
	_ = s.checks.Wait() // each fails the run by itself
}

func (s *sampler) checkChunks(offset, length int64, chunks []tree.Extent) error {
	buffer := buf.Take(int(length))
	defer buffer.Release()
	data := buffer.Bytes[:length]
	if _, err := s.of.Image.ReadAt(data, offset); err != nil {
		return s.of.Image.failure(err)
	}
	for _, old := range chunks {
		if s.of.Codec.Key(data[:old.Length]) != old.ChunkKey() {
			return missedWrite{s.of.parent.image.Chain, offset}
		}
		data, offset = data[old.Length:], offset+old.Length
	}
	return nil
}

func (s *sampler) checkHole(offset, length int64) error {
	blank, err := disk.IsBlank(s.of.ctx, s.of.Image, offset, length)
	if err == nil && !blank {
		return missedWrite{s.of.parent.image.Chain, offset}
	}
	return s.of.Image.failure(err)
}
