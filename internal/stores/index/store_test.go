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
		s, _, err := openStore(fs, "entries", quiet)
		require.NoError(t, err)
		defer func() { require.NoError(t, s.close(false)) }()
		change := func(t *rapid.T) {
			id := vault.ChunkID{rapid.SampledFrom([]byte{0, 1, 128, 255}).Draw(t, "id")}
			ref := vault.Ref{Pack: vault.PackID{1}, Slot: rapid.Uint16Max(3).Draw(t, "slot")}
			edit := rapid.SampledFrom([]func(entry, vault.Ref) entry{entry.with, entry.without, entry.ledBy}).Draw(t, "edit")
			_, err := s.update(func() error {
				old, err := s.get(&id)
				require.Equal(t, vault.AppendRefs(model[id].winner.Append(nil), model[id].losers), vault.AppendRefs(old.winner.Append(nil), old.losers))
				s.set(&id, old, edit(old, ref))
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
				s, _, err = openStore(fs, "entries", quiet)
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
	s, _, err := openStore(vfs.Default, b.TempDir(), quiet)
	require.NoError(b, err)
	defer func() { require.NoError(b, s.close(false)) }()
	require.NoError(b, s.flush(1))
	benchNewChunks(b, func(ids []vault.ChunkID) {
		for i := range ids {
			_, _ = s.get(&ids[i])
		}
	}, func(ids []vault.ChunkID) {
		for i := range ids {
			old, _ := s.get(&ids[i])
			s.set(&ids[i], old, old.with(benchRef))
		}
		if len(s.active.winners) >= flushEntries {
			require.NoError(b, s.flush(1))
		}
	}, func() error { return s.flush(1) })
}

// BenchmarkNewChunksInPlainPebble is the simple way, for comparison.
func BenchmarkNewChunksInPlainPebble(b *testing.B) {
	options := &pebble.Options{DisableWAL: true, CacheSize: cacheBytes, Logger: pebbleLogger{quiet}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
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
	d, _, err := openDisk(full, "entries", quiet, func(error) {})
	require.NoError(t, err)
	changes := newBuffer()
	changes.set(&vault.ChunkID{1}, entry{}, entry{winner: vault.Ref{Slot: 1}})
	for failures.Load() == 0 {
		require.NoError(t, d.ingest(changes, summary{}))
	}
	time.Sleep(compactionPause / 4)
	require.LessOrEqual(t, failures.Load(), 2+int64(time.Since(began)/compactionPause))
	require.NoError(t, d.db.Close())
}
