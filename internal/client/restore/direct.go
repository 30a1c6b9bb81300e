package restore

import (
	"fmt"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A file takes one buffered write at a time, so a large one would be restored at one core's
// speed. Direct writes into room that is reserved run side by side, and fill no cache.

const (
	// A file is written directly if it has this much data, in runs that are this long on average.
	directBytes, directRunBytes = 32 << 20, 4 << 20
	// maxRuns bounds the blocks that wait for the file's end, two for each run.
	maxRuns = 4096
	// directWriters fill and write a buffer at once, each of directWriteBytes: a batch of default chunks.
	directWriters, directWriteBytes = 20, 9 << 18
	blockBytes                      = buf.BlockBytes
)

// run is a stretch of a file.
type run struct{ offset, length int64 }

// extend adds a stretch that starts no earlier than the last one ends.
func extend(runs []run, offset, length int64) []run {
	if last := len(runs) - 1; last >= 0 && runs[last].offset+runs[last].length == offset {
		runs[last].length += length
		return runs
	}
	return append(runs, run{offset, length})
}

// direct writes whole blocks of one file.
type direct struct {
	runs   []run
	handle handle
	usable bool // handle is open

	mu    sync.Mutex
	seams map[int64]*seam // by offset
}

// seam is a block that several writes have a share in. The last of them writes it.
type seam struct {
	bytes  [blockBytes]byte
	filled int
}

// planDirect returns nil unless the file suits direct writes.
func (s *stager) planDirect(content tree.Content, size int64) *direct {
	if size < directBytes || s.resuming || !hasDirect {
		return nil
	}
	var runs []run
	var offset, data int64
	for extent, err := range s.snapshot.Extents(s.ctx, content) {
		if err != nil || len(runs) > maxRuns { // the writers meet the error again
			return nil
		}
		if !extent.IsHole() {
			runs = extend(runs, offset, extent.Length)
			data += extent.Length
		}
		offset += extent.Length
	}
	if data < max(directBytes, int64(len(runs))*directRunBytes) {
		return nil
	}
	return &direct{runs: runs, seams: map[int64]*seam{}}
}

func (d *direct) inUse() bool { return d != nil && d.usable }

// open reserves a new file's room. Where that cannot be done, the file is written the usual way.
func (d *direct) open(in handle, name string) {
	file, err := in.openDirect(name)
	if err != nil {
		return
	}
	for _, r := range d.runs {
		if file.reserve(r.offset, r.length) != nil {
			_ = file.close()
			return
		}
	}
	d.handle, d.usable = file, true
}

// writePart writes the part's chunks, several in one call.
func (d *direct) writePart(s *stager, p *part, chunks *supply) error {
	offset := p.Offset
	for rest := p.Extents; len(rest) > 0; {
		if rest[0].IsHole() {
			offset, rest = offset+rest[0].Length, rest[1:]
			continue
		}
		count, length := 1, int(rest[0].Size)
		for ; count < len(rest) && !rest[count].IsHole() && length+int(rest[count].Size) <= directWriteBytes; count++ {
			length += int(rest[count].Size)
		}
		if err := d.writeChunks(s, chunks, len(p.Extents)-len(rest), count, offset, length); err != nil {
			return err
		}
		offset, rest = offset+int64(length), rest[count:]
	}
	return nil
}

func (d *direct) writeChunks(s *stager, chunks *supply, first, count int, offset int64, length int) (err error) {
	free := s.directBuffers()
	buffer := <-free
	defer func() { free <- buffer }()
	if len(buffer) < length+2*blockBytes { // one very large chunk
		buffer = aligned(length + 2*blockBytes)
	}
	head := int(offset % blockBytes)
	blocks := buffer[:(head+length+blockBytes-1)/blockBytes*blockBytes]
	filled := blocks[:head]
	for i := range count {
		// There is room, so the chunks land in blocks.
		if filled, err = chunks.open(filled, first+i, offset+int64(len(filled)-head)); err != nil {
			return err
		}
	}
	if &filled[0] != &blocks[0] {
		return fmt.Errorf("write at byte %d: the chunks left their buffer", offset)
	}
	if err := s.snapshot.EnsureLease(); err != nil {
		return err
	}
	return d.write(blocks, offset-int64(head), head, head+length)
}

// newDirectBuffers cuts them from one piece of memory, so that all are in huge pages.
// The disk takes those at up to three times the speed.
func newDirectBuffers() chan []byte {
	const size = directWriteBytes + 2*blockBytes // a write's ends lie anywhere in a block
	free := make(chan []byte, directWriters)
	for buffer := range slices.Chunk(aligned(directWriters*size), size) {
		free <- buffer
	}
	return free
}

func aligned(size int) []byte { return buf.Aligned(buf.Make(size + blockBytes))[:size] }

// write takes whole blocks at start, of which only blocks[from:to] is known.
func (d *direct) write(blocks []byte, start int64, from, to int) error {
	first, end := 0, len(blocks)
	if from > 0 && !d.join(blocks[:blockBytes], start, from, min(to, blockBytes)) {
		first = blockBytes
	}
	last := end - blockBytes
	if to < end && last >= from && !d.join(blocks[last:], start+int64(last), 0, to-last) {
		end = last
	}
	return d.handle.writeAt(blocks[first:end], start+int64(first))
}

// join adds block[from:to] to its seam. If that completes it, it fills in the block and says so.
func (d *direct) join(block []byte, offset int64, from, to int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := d.seams[offset]
	if s == nil {
		s = new(seam)
		d.seams[offset] = s
	}
	if s.filled += copy(s.bytes[from:to], block[from:to]); s.filled < blockBytes {
		return false
	}
	delete(d.seams, offset)
	copy(block, s.bytes[:])
	return true
}

// finish follows the last direct write. It writes the blocks beside holes and at the file's end.
func (d *direct) finish(file handle, size int64) error {
	for offset, s := range d.seams {
		if err := file.writeAt(s.bytes[:min(blockBytes, size-offset)], offset); err != nil {
			return err
		}
	}
	return file.truncate(size)
}

func (d *direct) close() {
	if d.inUse() {
		_ = d.handle.close() // the file's own handle is synced
		d.usable = false
	}
}
