package disk

import (
	"context"
	"io"
	"io/fs"
	"math"
	"os"

	"github.com/lockvault/lockvault/internal/client/source"
)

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
