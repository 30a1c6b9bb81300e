package client

import (
	"context"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/client/browse"
	"github.com/lockvault/lockvault/internal/client/snapshot"
)

type (
	// BackupFS is an open backup. It is an fs.FS, with Stat, Lstat and ReadLink, and is safe for concurrent use.
	// Its Open follows symbolic links that stay inside the backup. Its OpenFile takes a path as ReadOptions.Paths does.
	// The Sys method of each fs.FileInfo returns an *Entry.
	BackupFS = browse.Backup
	// BackupFile is a file or folder of a BackupFS. It has Read, Seek and ReadDir,
	// and ReadAt, which any number of goroutines may call at once.
	BackupFile = browse.File
)

// OpenFS returns a backup to read in any order, until it is closed or ctx ends. The paths in options are not used.
//
// It asks the cluster for nothing until it is used. Then it takes a lease, as a restore does, and gives that back
// after 30 to 60 seconds without a call. The audit trail records each lease, and options.Opened is called for each.
// A call during an outage fails as Unavailable, and a later one works again. Once an erasure of the backup is
// acknowledged, every call fails as NotFound, on open files too. Only a missing path is also fs.ErrNotExist.
//
// Sequential reads are read ahead, from one file into the next. All of a client's open backups share 96 MiB for that.
func (c *Client) OpenFS(ctx context.Context, id BackupID, options ReadOptions) *BackupFS {
	var wasParked atomic.Bool
	options.Paths = nil // or only the cases' files under those would be left out
	options.prompt = true
	return browse.New(ctx, c.browsed, func(ctx context.Context) (*snapshot.Snapshot, error) {
		options := options
		options.wasParked = wasParked.Load()
		s, err := c.openBackup(ctx, id, options)
		if err == nil {
			wasParked.Store(s.Backup.Parked)
		}
		return s, err
	})
}
