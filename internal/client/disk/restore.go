package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/protocol/nbd"
)

// A restore writes blocks of blockBytes, which suits any disk's alignment, and so many at once.
const blockBytes, writesAtOnce = 1 << 20, 8

// Writer is a disk that is open for a restore.
type Writer interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() int64
	// Zero fills whole blocks with zeros, or returns errors.ErrUnsupported.
	Zero(offset, length int64) error
	Sync() error
}

// IsDisk reports whether a name is that of a block device, or an NBD address.
func IsDisk(name string) bool {
	info, err := os.Stat(name)
	return nbd.IsAddress(name) || err == nil && info.Mode().Type() == fs.ModeDevice
}

// Lease is the right to read the backup that a disk is filled from. It ends before an erasure is acknowledged (R15).
type Lease interface {
	// Context ends with the lease.
	Context() context.Context
	// Output returns a writer that passes bytes on only while the lease runs.
	Output(io.Writer) io.Writer
}

// OpenForWriting opens an NBD export, or a block device that is not in use. It takes bytes only while the lease runs.
func OpenForWriting(lease Lease, name string) (Writer, error) {
	if !IsDisk(name) {
		return nil, errors.New("it is not a block device or an NBD address")
	}
	if !nbd.IsAddress(name) {
		device, err := openDeviceForWriting(name)
		return leasedDevice{device, lease}, err
	}
	client, err := nbd.Dial(lease.Context(), name, "")
	if err != nil {
		return nil, err
	}
	if client.ReadOnly() {
		return nil, errors.Join(errors.New("the export is read-only"), client.Close())
	}
	client.Guard(lease.Output)
	return client, nil
}

type leasedDevice struct {
	Writer
	lease Lease
}

func (d leasedDevice) WriteAt(data []byte, offset int64) (int, error) {
	return d.lease.Output(io.NewOffsetWriter(d.Writer, offset)).Write(data)
}

func isZero(data []byte) bool {
	return len(data) == 0 || data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1])
}

// IsBlank reports whether a range of a disk is all zeros.
func IsBlank(ctx context.Context, disk io.ReaderAt, offset, length int64) (bool, error) {
	block := make([]byte, min(blockBytes, length))
	for end := offset + length; offset < end && ctx.Err() == nil; offset += blockBytes {
		part := block[:min(blockBytes, end-offset)]
		if _, err := disk.ReadAt(part, offset); err != nil || !isZero(part) {
			return false, err
		}
	}
	return true, context.Cause(ctx)
}

// Content is a saved image as it is fetched.
type Content interface {
	io.Reader
	// SkipHole passes over the hole that comes next, if any, in whole units. It returns how many bytes that was.
	SkipHole(unit int64) int64
}

// Fill writes an image to the start of a disk, its zeros too, and makes that durable.
func Fill(ctx context.Context, disk Writer, image Content, size int64, progress func(done int64)) (err error) {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(writesAtOnce)
	for done := int64(0); done < size && err == nil; err = cmp.Or(err, context.Cause(ctx)) {
		offset := done
		progress(done)
		if hole := image.SkipHole(blockBytes); hole > 0 {
			writes.Go(func() error { return zero(ctx, disk, offset, hole) })
			done += hole
			continue
		}
		buffer := buf.Take(blockBytes)
		block := buffer.Bytes[:min(blockBytes, size-done)]
		done += int64(len(block))
		_, err = io.ReadFull(image, block)
		if err != nil {
			break
		}
		writes.Go(func() error {
			defer buffer.Release()
			if len(block) == blockBytes && isZero(block) {
				return zero(ctx, disk, offset, blockBytes)
			}
			_, err := disk.WriteAt(block, offset)
			return err
		})
	}
	if err = cmp.Or(writes.Wait(), err); err != nil {
		return err
	}
	return disk.Sync()
}

// zero goes in steps, so that it can be interrupted.
func zero(ctx context.Context, disk Writer, offset, length int64) (err error) {
	const stepBytes = 64 * blockBytes
	for end := offset + length; offset < end && err == nil; offset += stepBytes {
		step := min(end-offset, stepBytes)
		err = cmp.Or(context.Cause(ctx), disk.Zero(offset, step))
		if errors.Is(err, errors.ErrUnsupported) {
			err = writeZeros(disk, offset, step)
		}
	}
	return err
}

func writeZeros(disk Writer, offset, length int64) (err error) {
	zeros := make([]byte, blockBytes)
	for end := offset + length; offset < end && err == nil; offset += blockBytes {
		_, err = disk.WriteAt(zeros, offset)
	}
	return err
}
