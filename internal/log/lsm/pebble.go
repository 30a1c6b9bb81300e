package lsm

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	cacheBytes      = 32 << 20 // taken only as blocks are read
	blockBytes      = 8 << 10
	memTableBytes   = 4 << 20 // only a Stage uses it
	bloomBitsPerKey = 10
	// Each flush adds files, and most stay for good. A store keeps the openFiles open that it read last.
	// A store of hashes reads all its files alike, so it keeps more.
	openFiles     = 64
	openHashFiles = 1000
)

func (s *Store) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS: haltingFS{s.config.FS, s}, DisableWAL: true, CacheSize: cacheBytes, MemTableSize: memTableBytes,
		FormatMajorVersion: pebble.FormatTableFormatV6, Logger: pebbleLogger{s},
		MemTableStopWritesThreshold: 16, L0CompactionThreshold: 16, L0StopWritesThreshold: 64,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = s.report(err) },
			CompactionEnd:   func(pebble.CompactionInfo) { s.tablesChanged.Ring() },
			DataCorruption:  func(pebble.DataCorruptionInfo) {}, // the failed read reports it
		},
	}
	// Records are mostly IDs and ciphertext.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	if s.config.Hashes { // every file then spans every key
		options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
		options.MaxOpenFiles = openHashFiles
	} else {
		options.MaxOpenFiles = openFiles
		options.Levels[0].BlockSize, options.LBaseMaxBytes = blockBytes, 1<<30
	}
	options.Experimental.DisableIngestAsFlushable = func() bool { return true } // it relies on the WAL
	// The default one wakes ten times a second to notice a change in a limit that is fixed here.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	backOff(s.life, options)
	options.EnsureDefaults()
	options.Experimental.FileCacheShards = 1
	options.Experimental.ReadSamplingMultiplier = -1
	return options
}

// openPebble is pebble.Open, but fails if the manifest is cut short after its first record. That record
// has the tables but no sequence number, and Pebble takes damage after it for a torn write. It would
// hide the tables and use their numbers again, so that old values come back or a compaction panics.
func openPebble(dir string, options *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	levels, err := db.SSTables()
	now := db.NewSnapshot()
	next := db.Metrics().Snapshots.EarliestSeqNum
	if slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return table.LargestSeqNum >= next }) {
		err = errors.New("its manifest is cut short")
	}
	if err = errors.Join(err, now.Close()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

type pebbleLogger struct{ store *Store }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.store.config.Logger.Warn("Pebble reports an error", "folder", l.store.config.Dir, "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return, or Pebble goes on as if the write had worked.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.store.halt(vault.Errorf(vault.Failed, "the store in %s: %s", l.store.config.Dir, fmt.Sprintf(format, args...)))
}

// haltingFS fails the store when a sync of its folder fails, as Fatalf does for the manifest. Pebble would panic
// at some of those, on any goroutine. After the others, a later sync could succeed without having stored the names.
type haltingFS struct {
	vfs.FS
	store *Store
}

// OpenDir implements vfs.FS.
func (h haltingFS) OpenDir(name string) (vfs.File, error) {
	dir, err := h.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return haltingFolder{dir, h.store}, nil
}

type haltingFolder struct {
	vfs.File
	store *Store
}

// Sync implements vfs.File. It returns only if it has succeeded.
func (h haltingFolder) Sync() error {
	if err := h.File.Sync(); err != nil {
		h.store.halt(vault.Errorf(vault.Failed, "the store in %s: %w", h.store.config.Dir, err))
	}
	return nil
}
