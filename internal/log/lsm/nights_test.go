package lsm

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// BenchmarkMillionBackups applies twenty nights of the catalog's real commands to one
// replica, then opens it again. With -cpu 1 the times include flushes and compactions.
func BenchmarkMillionBackups(b *testing.B) {
	const nights, sources, perRound = 20, 52_000, 40
	config := Config{FS: vfs.Default, Dir: b.TempDir(), Logger: slog.Default(), Uses: catalog.Uses()}
	store, err := Open(config)
	require.NoError(b, err)
	random := rand.NewChaCha8([32]byte{})
	noise := func(size int) []byte {
		raw := make([]byte, size)
		_, _ = random.Read(raw)
		return raw
	}
	at, clock := &rsm.Entry{Term: 1, Emit: func([]byte) {}}, int64(0)
	var took []time.Duration
	for range nights {
		var night [][]byte
		for _, source := range rand.Perm(sources) {
			clock++
			id := vault.NewBackupID(0, 0, clock/10, random.Uint64())
			wrap := &catalog.Wrap{Secret: random.Uint64(), Nodes: []uint32{1, 2, 3, 4, 5, 6}, Wrapped: noise(60)}
			backup := &catalog.Backup{Created: clock / 10, Files: 1, SealedManifest: noise(120), Wraps: []*catalog.Wrap{wrap, wrap}}
			night = append(night, catalog.BatchOf([]*catalog.Command{
				{Id: id[:], Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: &catalog.Upload{Source: fmt.Sprint("laptop-", source)}}}},
				{Id: id[:], Op: &catalog.Command_Commit{Commit: &catalog.Commit{Backup: backup, Refs: &catalog.Parts{Last: noise(200)}}}},
				{Id: id[:], Op: &catalog.Command_Settle{Settle: &catalog.Decision{Sequence: catalog.FirstSequence}}},
			}).Encode())
		}
		began := time.Now()
		for ; len(night) > 0; night = night[perRound:] {
			w := store.Begin()
			at.Index++
			for _, command := range night[:perRound] {
				if _, err := catalog.Apply(w, at, command); err != nil {
					b.Fatal(err)
				}
			}
			w.Index = at.Index
			w.Commit(0)
		}
		took = append(took, time.Since(began).Round(time.Millisecond))
	}
	version := store.Acquire()
	backups, _ := catalog.Totals(version)
	began, wraps := time.Now(), 0
	for range catalog.Wraps(version, 0) { // as a node does at its start, to check its key slots
		wraps++
	}
	b.Log("read", wraps, "wraps in", time.Since(began))
	version.Release()
	require.EqualValues(b, nights*sources, backups)
	b.Log("nights:", took, "compactions:", store.db.Metrics().Compact.Count, "bytes:", store.db.Metrics().DiskSpaceUsage())
	require.NoError(b, store.Close())
	for b.Loop() { // what is timed is the restart
		store, err := Open(config)
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}
