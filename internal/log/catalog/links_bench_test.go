package catalog

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs" //nolint:depguard // the benchmark needs the real store, in memory
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/lsm"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// BenchmarkNightsOfRefsets applies 16 nights of groups on a replica at each site, with refsets whole and as differences.
func BenchmarkNightsOfRefsets(b *testing.B) {
	for _, packs := range []int{170, 300, 1000} {
		for _, differ := range []bool{false, true} {
			w := newWorld(b)
			backups := w.saveNights(packs, differ)
			b.Run(fmt.Sprintf("packs=%d/differences=%t", packs, differ), func(b *testing.B) {
				logged := 0
				for b.Loop() {
					logged = w.applyToStores(b)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*backups*vault.Sites), "µs/backup")
				b.ReportMetric(float64(logged)/float64(backups*vault.Sites), "logged-bytes/backup")
			})
		}
	}
}

// saveNights replaces 60 of each source's refs a night, which begin as 40 in each of some packs.
func (w *world) saveNights(packs int, differ bool) (backups int) {
	const groupSize, slots = 40, 40
	rng, sources := rand.New(rand.NewPCG(1, 1)), make([][]vault.Ref, 60_000/packs/groupSize*groupSize)
	for i := range sources {
		for range packs {
			pack := vault.NewPackID(0, 1, rng.Uint64())
			for slot := range uint16(slots) {
				sources[i] = append(sources[i], vault.Ref{Pack: pack, Slot: slot})
			}
		}
	}
	for range maxLinks + 1 {
		for first := 0; first < len(sources); first += groupSize {
			p := w.newParty(groupSize)
			open, commit := p.opening(), p.committing()
			for i, member := range open.GetOpenGroup().Members {
				refs, pack := sources[first+i], vault.NewPackID(0, 2, rng.Uint64())
				for slot, at := 0, 0; slot < 60; slot++ {
					if slot%6 == 0 {
						at = rng.IntN(len(refs) - 6)
					}
					refs[at+slot%6] = vault.Ref{Pack: pack, Slot: uint16(slot)}
				}
				member.Source = fmt.Sprint("s", first+i)
				member.Parent = Newest(w.at(east), member.Source).GetId()
				one, parts := p.committing(uint32(i)).GetCommitGroup().Members[0], [][]byte{refset.Of(refs...).Encode()}
				one.Commit.Backup.Source, one.Commit.Refs = member.Source, Inline(parts)
				if differ && member.Parent != nil {
					one.Commit.Refs = cmp.Or(baseOf(w.at(east), vault.BackupID(member.Parent)).Differ(parts), one.Commit.Refs)
				}
				commit.GetCommitGroup().Members = append(commit.GetCommitGroup().Members, one)
				backups++
			}
			w.do(east, open)
			w.do(west, open)
			w.do(east, commit)
			decide := ToDecidePatched(w.at(east), p.id)
			if decide == nil {
				decide = ToDecide(w.at(east), p.id, FirstSequence, false)
			}
			settle, err := Settle(decide[0], w.do(west, decide...))
			require.NoError(w, err)
			w.do(east, settle)
		}
	}
	return backups
}

func (w *world) applyToStores(b *testing.B) (logged int) {
	for site, commands := range w.logged {
		store, err := lsm.Open(lsm.Config{FS: vfs.NewMem(), Dir: "state", Logger: slog.New(slog.DiscardHandler), Uses: Uses()})
		require.NoError(b, err)
		for index, command := range commands {
			writer := store.Begin()
			_, err := Apply(writer, &rsm.Entry{Index: uint64(index + 1), Site: vault.Site(site), Unheard: true, Emit: func([]byte) {}}, command)
			require.NoError(b, err)
			writer.Publish()
			logged += len(command)
		}
		require.NoError(b, store.Close())
	}
	return logged
}
