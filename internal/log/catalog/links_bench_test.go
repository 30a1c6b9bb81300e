package catalog

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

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

// BenchmarkBytesOfAnAgedMachine commits 150 nights of a machine that has 1.7 million chunks, 77 to a pack. Each night 13% are new,
// in runs of 8, and fall on all of it or on a fifth. It reports what the catalog gains on each of the last 64, beside the whole refset.
func BenchmarkBytesOfAnAgedMachine(b *testing.B) {
	const chunks, perPack, run, nights, counted = 1_700_000, 77, 8, 150, 64
	for _, reach := range []int{chunks, chunks / 5} {
		b.Run(fmt.Sprint("changing=", reach), func(b *testing.B) {
			for b.Loop() {
				w, rng, refs, made := newWorld(b), rand.New(rand.NewPCG(1, 2)), make([]vault.Ref, chunks), 0
				var pack vault.PackID
				renew := func(some []vault.Ref) {
					for i := range some {
						if made%perPack == 0 {
							pack = vault.NewPackID(vault.CellID(rng.IntN(425)), int64(1e12+made), rng.Uint64())
						}
						some[i], made = vault.Ref{Pack: pack, Slot: uint16(made % perPack)}, made+1
					}
				}
				renew(refs)
				before, whole := 0, 0
				for night := range nights {
					if night == nights-counted {
						before, whole = w.storedBytes(west), 0
					}
					parts := refset.Of(refs...).EncodeParts(PartBytes)
					w.commitDiffered(parts)
					w.date, whole = w.date+(24*time.Hour).Milliseconds(), whole+sizeOf(parts)
					for at := 0; at < reach; at += run {
						if rng.Float64() < 0.13*chunks/float64(reach) {
							renew(refs[at:][:run])
						}
					}
				}
				b.ReportMetric(float64(w.storedBytes(west)-before)/counted, "stored-bytes/backup")
				b.ReportMetric(float64(whole)/counted, "whole-bytes/backup")
			}
		})
	}
}

func (w *world) commitDiffered(parts [][]byte) {
	u := w.begin(east, &Upload{Source: "s0"})
	ahead, refs := StagedOrDiffered(Pinned(w.at(east), u.ID()), u.ID(), 1, parts)
	commit := w.commitCommands(u, 1, nil)[0]
	commit.GetCommit().Refs, commit.GetCommit().Backup.FiledByDate = refs, true
	w.do(east, append(ahead, commit)...)
	if short := ToDecidePatched(w.at(east), u.ID()); short != nil {
		w.do(west, short...)
	}
	w.carry(u.ID())
}

func (w *world) storedBytes(s vault.Site) (size int) {
	for k, value := range w.at(s).Scan(nil, nil) {
		size += len(k) + len(value)
	}
	return size
}
