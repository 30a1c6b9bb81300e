// Package state holds a replica's applied state: recent changes in memory, over Pebble.
//
// The disk always holds the whole state as of some Point, stored with it; the Raft log
// supplies the rest after a restart. Readers and the writer never wait for each other.
// A read that the disk cannot answer never returns: it fails the store instead.
package state

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/log/lsm"
)

const (
	formatVersion = 1
	pointKey      = "\x00point"
	pointBytes    = 18
	firstHalf     = 1
	secondHalf    = 2
	folderMode    = 0o700

	defaultFlushBytes = 32 << 20
	logPerFlush       = 4       // a flush is due after this many times FlushBytes of log
	patientFlushes    = 2       // so many may be due before a busy writer starts one
	commitsPerFlush   = 1 << 14 // keeps a quiet node small
	cacheBytes        = 32 << 20
	blockBytes        = 8 << 10
	memTableBytes     = 4 << 20
	closePatience     = 5 * time.Second
)

// Point says how far the log has been applied.
type Point struct {
	Index, Term uint64
	Note        []byte // the log's own record, kept with the state
}

// Config says where a Store lives.
type Config struct {
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
	// FlushBytes of changes in memory make a flush due. Zero means the default.
	FlushBytes int
	Uses       []kv.Use
}

// Store is one replica's state.
type Store struct {
	config  Config
	db      *pebble.DB
	lock    *pebble.Lock
	fatal   chan struct{} // gets a value when Pebble gives up
	current atomic.Pointer[Version]
	durable atomic.Uint64
	bases   sync.WaitGroup
	swap    sync.Mutex    // orders changes to current
	disk    chan struct{} // held while the state on disk moves on
	failed  context.Context
	setErr  context.CancelCauseFunc

	tableOptions sstable.WriterOptions

	// The writer's own.
	logBytes, commits int
}

// Open reads the whole store, so that damage is found before anything relies on it.
// The error is Damaged if the files are wrong, as opposed to out of reach.
func Open(config Config) (*Store, error) {
	// Replicas see the same changes, and would all load their disks at the same moment.
	config.FlushBytes = cmp.Or(config.FlushBytes, defaultFlushBytes+rand.N(defaultFlushBytes/2))
	s := &Store{config: config, disk: make(chan struct{}, 1), fatal: make(chan struct{}, 1)}
	s.failed, s.setErr = context.WithCancelCause(context.Background())
	options := &pebble.Options{
		FS: config.FS, DisableWAL: true, CacheSize: cacheBytes, MemTableSize: memTableBytes,
		FormatMajorVersion: pebble.FormatTableFormatV6, DisableTableStats: true,
		MemTableStopWritesThreshold: 16, L0StopWritesThreshold: 64, Logger: pebbleLogger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: s.fail,                             // Pebble would repeat the work at once, for ever
			DataCorruption:  func(pebble.DataCorruptionInfo) {}, // the failed read reports it
		},
	}
	// Records are mostly IDs and ciphertext, and few reads get as far as the disk.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[0].BlockSize, options.L0CompactionThreshold, options.LBaseMaxBytes = blockBytes, 16, 1<<30
	options.Experimental.DisableIngestAsFlushable = func() bool { return true } // it relies on the WAL
	options.EnsureDefaults()
	s.tableOptions = options.MakeWriterOptions(0, options.FormatMajorVersion.MaxTableFormat())
	options.Experimental.FileCacheShards = 1
	options.Experimental.ReadSamplingMultiplier = -1
	// Locked apart from Pebble's Open, so that a store in use is never taken for a damaged one.
	err := config.FS.MkdirAll(config.Dir, folderMode)
	if err == nil {
		s.lock, err = pebble.LockDirectory(config.Dir, config.FS)
	}
	if options.Lock = s.lock; err != nil {
		return nil, fmt.Errorf("lock the cell's state in %s: %w", config.Dir, err)
	}
	opened := make(chan error, 1)
	go func() { opened <- s.open(options) }()
	select {
	case err = <-opened:
	case <-s.fatal:
		return nil, s.Err()
	}
	if err != nil {
		return nil, errors.Join(s.describe(err), s.lock.Close())
	}
	return s, nil
}

func (s *Store) open(options *pebble.Options) (err error) {
	// The default scheduler wakes ten times a second, only to notice a change in a limit that is fixed here.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	if s.db, err = lsm.Open(s.config.Dir, options); err != nil {
		return err
	}
	if err = s.load(options); err != nil {
		_ = s.db.Close() // the first error is the one that matters
	}
	return err
}

func (s *Store) load(options *pebble.Options) error {
	half, at := byte(firstHalf), Point{}
	raw, closer, err := s.db.Get([]byte(pointKey))
	if err == nil {
		half, at, err = decodePoint(bytes.Clone(raw))
		err = errors.Join(err, closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	checked := make(chan error, 1)
	go func() { checked <- s.verify(options.MakeReaderOptions()) }()
	keys := &filter{uses: s.config.Uses}
	err = scanDisk(s.db, half, nil, nil, func(key, _ []byte) bool { keys.add(key); return true })
	if err := errors.Join(err, <-checked); err != nil {
		return err
	}
	s.durable.Store(at.Index)
	s.current.Store(&Version{Point: at, recent: s.newLayer(), base: s.newBase(half, keys, nil)})
	return nil
}

// describe blames the files for any error but the system's own.
func (s *Store) describe(err error) error {
	kind := vault.Damaged
	if _, system := errors.AsType[syscall.Errno](err); system && !errors.Is(err, fs.ErrNotExist) || errors.Is(err, vault.Invalid) {
		kind = vault.Failed
	}
	return vault.Errorf(kind, "the cell's state in %s: %w", s.config.Dir, err)
}

func encodePoint(half byte, at Point) []byte {
	raw := binary.BigEndian.AppendUint64([]byte{formatVersion, half}, at.Index)
	return append(binary.BigEndian.AppendUint64(raw, at.Term), at.Note...)
}

func decodePoint(raw []byte) (half byte, at Point, err error) {
	if len(raw) > 0 && raw[0] > formatVersion {
		return 0, at, vault.Errorf(vault.Invalid, "it has format %d and this program reads %d: run a newer Lockvault", raw[0], formatVersion)
	}
	if len(raw) < pointBytes || raw[1] != firstHalf && raw[1] != secondHalf {
		return 0, at, errors.New("its applied index is malformed")
	}
	return raw[1], Point{binary.BigEndian.Uint64(raw[2:]), binary.BigEndian.Uint64(raw[10:]), raw[pointBytes:]}, nil
}

// Acquire returns the newest Version, to be released after use.
func (s *Store) Acquire() *Version {
	for {
		if v := s.current.Load(); v.base.tryRef() {
			return v
		}
	}
}

// Point returns the newest Version's point.
func (s *Store) Point() Point { return s.current.Load().Point }

// Durable returns the index up to which the log is no longer needed.
func (s *Store) Durable() uint64 { return s.durable.Load() }

func (s *Store) publish(change func(*Version)) *Version {
	s.swap.Lock()
	defer s.swap.Unlock()
	next := *s.current.Load()
	change(&next)
	s.current.Store(&next)
	return &next
}

func (s *Store) newLayer() *layer { return &layer{uses: s.config.Uses} }

func (s *Store) newBase(half byte, keys *filter, kept []*layer) *base {
	b := &base{store: s, snapshot: s.db.NewSnapshot(), half: half, filter: keys, kept: kept}
	b.refs.Store(1)
	s.bases.Add(1)
	return b
}

// rebase publishes a change along with the disk as it is now. The caller holds disk.
func (s *Store) rebase(half byte, keys *filter, kept []*layer, change func(*Version)) {
	old, fresh := s.current.Load().base, s.newBase(half, keys, kept)
	s.publish(func(v *Version) { v.base = fresh; change(v) })
	old.unref()
}

// Failed is closed once the store cannot go on, and Err then says why.
func (s *Store) Failed() <-chan struct{} { return s.failed.Done() }

// Err returns why the store failed, or nil.
func (s *Store) Err() error { return context.Cause(s.failed) }

func (s *Store) fail(err error) { s.setErr(s.describe(err)) }

func (s *Store) halt(err error) {
	s.fail(err)
	select {}
}

// Close closes the files once every Version is released. A failed store leaves
// that to the end of the process, since a reader may be stuck in it.
func (s *Store) Close() error {
	if s.Err() != nil || !s.lockDisk() {
		return nil
	}
	old := s.current.Load().base
	closed := &base{store: s, filter: old.filter, kept: old.kept}
	closed.refs.Store(math.MaxInt32)
	s.publish(func(v *Version) { v.base = closed })
	old.unref()
	released := make(chan struct{})
	go func() { s.bases.Wait(); close(released) }()
	select {
	case <-released:
		return errors.Join(s.db.Close(), s.lock.Close())
	case <-time.After(closePatience):
		return fmt.Errorf("close the cell's state in %s: a snapshot was never released", s.config.Dir)
	}
}

type pebbleLogger struct{ store *Store }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.store.config.Logger.Warn("state store", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return, or Pebble goes on as if the write had worked.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.store.setErr(vault.Errorf(vault.Failed, "the cell's state in %s: %s", l.store.config.Dir, fmt.Sprintf(format, args...)))
	l.store.fatal <- struct{}{}
	select {}
}
