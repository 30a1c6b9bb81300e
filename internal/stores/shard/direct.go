package shard

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/buf"
)

// A rewrite's copies go past the page cache. They are old, so they would only push out what restores read,
// and finding and clearing their pages took more CPU than all else in a rewrite. See journal/later-nights.md.

const (
	directBytes = 1 << 20
	// leastDirectBytes are worth the wait for the disk.
	leastDirectBytes = 128 << 10
)

// directWriter appends to a file. Only whole blocks go directly, so no block is ever written both ways. The file still needs a sync.
type directWriter struct {
	file   vfs.File
	buffer *buf.Buffer
	// What is yet to be written is blocks[from:to], each byte at its place in a block of the file.
	blocks   []byte
	from, to int
}

// newDirectWriter takes a file that has been written up to end. Release the result.
func newDirectWriter(file vfs.File, end int64) *directWriter {
	buffer, from := buf.Take(directBytes+buf.BlockBytes), int(end%buf.BlockBytes)
	return &directWriter{file: file, buffer: buffer, blocks: buf.Aligned(buffer.Bytes)[:directBytes], from: from, to: from}
}

func (d *directWriter) release() { d.buffer.Release() }

func (d *directWriter) Write(data []byte) (taken int, err error) {
	for taken < len(data) && err == nil {
		n := copy(d.blocks[d.to:], data[taken:])
		if taken, d.to = taken+n, d.to+n; d.to == len(d.blocks) {
			err = d.flush()
		}
	}
	return taken, err
}

func (d *directWriter) flush() error {
	first := (d.from + buf.BlockBytes - 1) / buf.BlockBytes * buf.BlockBytes
	if last := d.to / buf.BlockBytes * buf.BlockBytes; last-first >= leastDirectBytes {
		if err := d.writeUpTo(first); err != nil {
			return err
		}
		// A file system that refuses, or wants larger blocks, gets the usual write.
		if err := directly(d.file, func() error { return d.writeUpTo(last) }); err != nil && !errors.Is(err, syscall.EINVAL) {
			return err
		}
	}
	err := d.writeUpTo(d.to)
	d.from, d.to = d.to%buf.BlockBytes, d.to%buf.BlockBytes
	return err
}

func (d *directWriter) writeUpTo(end int) error {
	if end == d.from {
		return nil
	}
	n, err := d.file.Write(d.blocks[d.from:end])
	d.from += n
	return err
}
