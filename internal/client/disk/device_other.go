//go:build !linux

package disk

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/lockvault/lockvault/internal/client/source"
)

var errNeedsLinux = errors.New("block devices are supported only on Linux")

func openDevice(context.Context, string) (Reader, error) { return nil, errNeedsLinux }
func openDeviceForWriting(string) (Writer, error)        { return nil, errNeedsLinux }

func watchDevice(ctx context.Context, file *os.File) (_ io.ReaderAt, held func() bool) {
	readings := source.NewReadings(ctx, file)
	return readings, readings.Hold
}

func isWriteOnly(*os.File) bool { return false }

// OpenAgain needs Linux, and returns nil.
func OpenAgain(*os.File) *os.File { return nil }
