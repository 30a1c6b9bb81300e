package disk

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"

	"github.com/lockvault/lockvault/internal/client/source"
)

const watchedBlockBytes = 1 << 20

// Watch returns an open file as a stream, from its present offset on. held follows the last read.
// It reports false if the file is a regular one or a block device, and has been written meanwhile.
func Watch(ctx context.Context, file *os.File) (_ io.Reader, held func() bool, _ error) {
	switch info, err := file.Stat(); {
	case err != nil:
		return nil, nil, err
	case info.Mode().IsRegular():
		stream, err := source.NewFileStream(ctx, file)
		return stream, stream.Held, err
	case info.Mode().Type() == fs.ModeDevice:
		offset, err := file.Seek(0, io.SeekCurrent)
		device, held := watchDevice(ctx, file)
		return io.NewSectionReader(device, offset, math.MaxInt64-offset), held, err
	}
	return file, func() bool { return true }, nil
}

// WatchForOther is Watch for a file that another program is about to read. It makes the first reading itself, of all of the file.
// It leaves the file's offset alone, which that program shares, and perhaps a shell.
func WatchForOther(ctx context.Context, file *os.File) (held func() bool, _ error) {
	var content io.ReaderAt
	switch info, err := file.Stat(); {
	case err != nil || isWriteOnly(file): // the program cannot read it either
		return func() bool { return true }, nil //nolint:nilerr // as above
	case info.Mode().IsRegular():
		if content, held, err = source.WatchFile(ctx, file); err != nil {
			return nil, err
		}
	case info.Mode().Type() == fs.ModeDevice:
		content, held = watchDevice(ctx, file)
	default:
		return func() bool { return true }, nil
	}
	block := make([]byte, watchedBlockBytes)
	for offset := int64(0); ctx.Err() == nil; offset += watchedBlockBytes {
		if _, err := content.ReadAt(block, offset); errors.Is(err, io.EOF) {
			return held, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}
