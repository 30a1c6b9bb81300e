package index

import (
	"crypto/rand"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
)

var quiet = slog.New(slog.DiscardHandler)

func TestTheStoreMatchesAMapThroughFlushesAndRestarts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, model := vfs.NewMem(), map[vault.ChunkID]entry{}
		s, _, err := openStore(fs, "entries", quiet, nil)
		require.NoError(t, err)
		defer func() { require.NoError(t, s.close(false)) }()
		change := func(t *rapid.T) {
			id := vault.ChunkID{rapid.SampledFrom([]byte{0, 1, 128, 255}).Draw(t, "id")}
			ref := vault.Ref{Pack: vault.PackID{1}, Slot: rapid.Uint16Max(3).Draw(t, "slot")}
			edit := rapid.SampledFrom([]func(entry, vault.Ref) entry{entry.with, entry.without, entry.ledBy}).Draw(t, "edit")
			_, err := s.update(func(tx txn) error {
				old, err := tx.get(&id)
				require.Equal(t, vault.AppendRefs(model[id].winner.Append(nil), model[id].losers), vault.AppendRefs(old.winner.Append(nil), old.losers))
				tx.set(&id, old, edit(old, ref))
				return err
			})
			require.NoError(t, err)
			if model[id] = edit(model[id], ref); model[id].winner.IsZero() {
				delete(model, id)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": change, "change too": change,
			"flush": func(t *rapid.T) { require.NoError(t, s.flush(1)) },
			"restart": func(t *rapid.T) {
				require.NoError(t, s.flush(1))
				require.NoError(t, s.close(false))
				s, _, err = openStore(fs, "entries", quiet, nil)
				require.NoError(t, err)
			},
			"": func(t *rapid.T) {
				var duplicates int
				for _, e := range model {
					duplicates += len(e.losers)
				}
				require.EqualValues(t, len(model), s.entries.Load())
				require.EqualValues(t, duplicates, s.duplicates.Load())
			},
		})
	})
}

const benchBatch = 64

var benchRef = vault.Ref{Pack: vault.PackID{1}}

// benchNewChunks has each new chunk looked up and then put if absent, in batches.
func benchNewChunks(b *testing.B, lookUp, put func([]vault.ChunkID), flush func() error) {
	ids := make([]vault.ChunkID, b.N)
	for i := range ids {
		_, _ = rand.Read(ids[i][:])
	}
	b.ResetTimer()
	for batch := range slices.Chunk(ids, benchBatch) {
		lookUp(batch)
		put(batch)
	}
	require.NoError(b, flush())
}

func BenchmarkNewChunks(b *testing.B) {
	s, _, err := openStore(vfs.Default, b.TempDir(), quiet, nil)
	require.NoError(b, err)
	defer func() { require.NoError(b, s.close(false)) }()
	require.NoError(b, s.flush(1))
	benchNewChunks(b, func(ids []vault.ChunkID) { lookUp(b, s, ids) }, func(ids []vault.ChunkID) { put(b, s, ids) }, func() error { return s.flush(1) })
}

// lookUp returns how many of the IDs the store has.
func lookUp(tb testing.TB, s *store, ids []vault.ChunkID) (found int) {
	require.NoError(tb, s.view(func(t txn) error {
		for i := range ids {
			if e, err := t.get(&ids[i]); err != nil {
				return err
			} else if e.winner == benchRef {
				found++
			}
		}
		return nil
	}))
	return found
}

func put(tb testing.TB, s *store, ids []vault.ChunkID) {
	buffered, err := s.update(func(t txn) error {
		for i := range ids {
			old, err := t.get(&ids[i])
			if err != nil {
				return err
			}
			t.set(&ids[i], old, old.with(benchRef))
		}
		return nil
	})
	if require.NoError(tb, err); buffered >= flushEntries {
		require.NoError(tb, s.flush(1))
	}
}

// BenchmarkNewChunksInPlainPebble is the simple way, for comparison.
func BenchmarkNewChunksInPlainPebble(b *testing.B) {
	options := &pebble.Options{DisableWAL: true, CacheSize: 32 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	defer func() { require.NoError(b, db.Close()) }()
	lookUp := func(ids []vault.ChunkID) {
		for i := range ids {
			if _, closer, err := db.Get(ids[i][:]); err == nil {
				_ = closer.Close()
			}
		}
	}
	benchNewChunks(b, lookUp, func(ids []vault.ChunkID) {
		lookUp(ids)
		changes := db.NewBatch()
		for i := range ids {
			_ = changes.Set(ids[i][:], benchRef.Append(nil), nil)
		}
		require.NoError(b, changes.Commit(pebble.NoSync))
	}, db.Flush)
}

func TestAFailingCompactionDoesNotSpin(t *testing.T) {
	var failures atomic.Int64
	full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpCreate || !strings.HasSuffix(op.Path, ".sst") {
			return nil
		}
		failures.Add(1)
		return syscall.ENOSPC
	}))
	began := time.Now()
	s, _, err := openStore(full, "entries", quiet, nil)
	require.NoError(t, err)
	for failures.Load() == 0 {
		put(t, s, []vault.ChunkID{randomID()})
		put(t, s, []vault.ChunkID{randomID()})
		require.NoError(t, s.flush(1))
	}
	time.Sleep(time.Second / 4)
	require.LessOrEqual(t, failures.Load(), 2+int64(time.Since(began)/time.Second))
	require.Nil(t, s.damage.Load())
	require.NoError(t, s.close(false))
}

func randomID() (id vault.ChunkID) {
	_, _ = rand.Read(id[:])
	return id
}

func TestAFlushThatFindsTheDiskFullLosesNothing(t *testing.T) {
	var isFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	s, _, err := openStore(fs, "entries", quiet, nil)
	require.NoError(t, err)
	isFull.Store(true)
	ids := []vault.ChunkID{randomID(), randomID(), randomID()}
	for i := range ids {
		put(t, s, ids[i:i+1])
		require.ErrorIs(t, s.flush(1), syscall.ENOSPC)
		require.Equal(t, i+1, lookUp(t, s, ids))
	}
	isFull.Store(false)
	require.NoError(t, s.flush(7))
	require.NoError(t, s.close(true))

	s, wholeUntil, err := openStore(fs, "entries", quiet, nil)
	require.NoError(t, err)
	require.EqualValues(t, 7, wholeUntil)
	require.Equal(t, len(ids), lookUp(t, s, ids))
	require.NoError(t, s.close(false))
}

func TestAFailedWriteOfTheManifestStopsTheNode(t *testing.T) {
	var broken atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && strings.Contains(op.Path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	}))
	ended := make(chan error, 2)
	s, _, err := openStore(fs, "entries", quiet, func(err error) { ended <- err })
	require.NoError(t, err)
	put(t, s, []vault.ChunkID{randomID()})
	broken.Store(true)
	go func() { ended <- s.flush(1) }()
	require.ErrorContains(t, <-ended, "MANIFEST")
	require.Error(t, s.db.Load().Err())
}
