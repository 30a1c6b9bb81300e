package node

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
)

const (
	ballastName = "ballast"
	// The ballast is a hundredth of the disk, up to a size that takes the log through a flush.
	// That is less than the shards' headroom, so new packs never get its space.
	ballastPart     = 100
	maxBallastBytes = 128 << 20
	// It is made only while this many times its size is free.
	ballastRoom  = 4
	ballastCheck = 5 * time.Minute
)

// ballast is a file that is given up when something else has filled the disk. A node that
// cannot write its log must stop, and listing, restore, erasure and cleanup all need the log.
type ballast struct {
	fs     vfs.FS
	dir    string
	logger *slog.Logger
}

func (b *ballast) path() string { return b.fs.PathJoin(b.dir, ballastName) }

func (b *ballast) release() {
	if b.fs.Remove(b.path()) == nil {
		b.logger.Error("the disk is full, and the node is now using its last reserve: free some space", "dir", b.dir)
	}
}

// releaseAfter takes the error that has stopped the node. vfs.OnDiskFull does not see those of SyncData.
func (b *ballast) releaseAfter(err error) {
	if errors.Is(err, syscall.ENOSPC) {
		b.release()
	}
}

func (b *ballast) keep(ctx context.Context) {
	for live := true; live; live = pace.Sleep(ctx, ballastCheck) {
		usage, err := b.fs.GetDiskUsage(b.dir)
		size := min(usage.TotalBytes/ballastPart, maxBallastBytes)
		if err != nil || size == 0 || usage.AvailBytes < ballastRoom*size {
			continue
		}
		if info, err := b.fs.Stat(b.path()); err == nil && uint64(info.Size()) >= size {
			continue
		}
		if err := b.make(int64(size)); err != nil {
			b.logger.Warn("cannot reserve space against a full disk", "error", err)
		}
	}
}

func (b *ballast) make(size int64) error {
	file, err := b.fs.Create(b.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The last byte gives the file its size, and so says that all of it is there.
	if err = file.Preallocate(0, size); err == nil {
		_, err = file.WriteAt([]byte{0}, size-1)
	}
	return errors.Join(err, file.Close())
}
