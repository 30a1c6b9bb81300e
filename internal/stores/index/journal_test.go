package index

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

var everyPartition = func() (all []uint32) {
	for p := range uint32(partitions) {
		all = append(all, p)
	}
	return all
}()

// Whatever a power cut leaves, the digests and the list of second copies are those of the entries, and the journal leads to them.
func TestTheDigestsAndTheJournalAgreeWithTheEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk, keeps := disktest.New(), rapid.Bool().Draw(t, "level 4")
		var s *store
		open := func() {
			var err error
			s, _, err = openStore(disk, "entries", quiet, nil)
			if require.NoError(t, err); keeps {
				s.keep()
			}
		}
		open()
		defer func() { require.NoError(t, s.close(false)) }()
		edit := func(t *rapid.T) {
			id := vault.ChunkID{0: rapid.SampledFrom([]byte{0, 128, 255}).Draw(t, "partition"), 9: rapid.ByteMax(1).Draw(t, "id")}
			ref := vault.Ref{Pack: vault.PackID{1}, Slot: rapid.Uint16Max(2).Draw(t, "slot")}
			how := rapid.SampledFrom([]func(entry, vault.Ref) entry{entry.with, entry.without, entry.ledBy}).Draw(t, "edit")
			_, err := s.update(func(tx txn) error {
				old, err := tx.get(&id)
				tx.set(&id, old, how(old, ref))
				return err
			})
			require.NoError(t, err)
		}
		t.Repeat(map[string]func(*rapid.T){
			"edit": edit, "edit too": edit, "edit again": edit,
			"flush":         func(t *rapid.T) { require.NoError(t, s.flush(1)) },
			"serve journal": func(*rapid.T) { s.writeJournal() },
			"power cut": func(t *rapid.T) {
				synced := disk.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, s.close(false))
				disk = synced
				open()
			},
		})

		pairs, _, _, err := s.pairsFrom(0, stepEntries)
		require.NoError(t, err)
		want, stored := make([]uint64, partitions), map[string]bool{}
		for _, pair := range opAdd.each(pairs) {
			want[partitionOf(pair)] += termOf(pair, pair[idBytes:])
			stored[string(pair)] = true
		}
		got, err := s.digests(everyPartition)
		require.NoError(t, err)
		require.Equal(t, want, got)
		if !keeps {
			names, _ := disk.List("entries" + journalSuffix)
			require.Empty(t, names, "an earlier release must be able to take the folder back")
			require.LessOrEqual(t, len(s.db.Load().Point().Note), summaryBytes)
			return
		}
		unlisted, contested := s.contestedEntries()
		for _, e := range contested {
			unlisted -= int64(len(e.losers))
		}
		require.Zero(t, unlisted)

		s.writeJournal()
		changes, err := s.journal.read(0, s.journal.extent().end)
		require.NoError(t, err)
		replayed := map[string]bool{}
		for ; len(changes) > 0; changes = changes[changeBytes:] {
			if c := change(changes); c.dropped() {
				delete(replayed, string(c.pair()))
			} else {
				replayed[string(c.pair())] = true
			}
		}
		require.Equal(t, stored, replayed)
	})
}

func TestASummaryWhoseCacheDoesNotVerifyKeepsOnlyItsCounts(t *testing.T) {
	sum := &summary{entries: 3, duplicates: 1, wholeUntil: 9, journal: extent{1, 5, 7}, marks: marks{2, 100, 0, 11, 12}, summed: true}
	sum.digests[77] = 1
	raw := sum.encode(true)
	require.Equal(t, sum, parseSummary(raw))
	bare := &summary{entries: 3, duplicates: 1, wholeUntil: 9, journal: extent{horizon: never}, marks: marks{owed: round}}
	require.Equal(t, bare, parseSummary(sum.encode(false)))
	for at := summaryBytes; at < len(raw); at++ {
		require.Equal(t, bare, parseSummary(raw[:at]))
		raw[at]++
		require.Equal(t, bare, parseSummary(raw))
		raw[at]--
	}
}

func FuzzSummary(f *testing.F) {
	f.Add((&summary{summed: true, digests: digests{1: 2}}).encode(true))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if _, at, err := format.Decode(raw); err == nil {
			sum := parseSummary(at.Note)
			require.Less(t, sum.cursor, uint64(round))
			require.Equal(t, sum.journal, parseSummary(sum.encode(true)).journal)
		}
	})
}

func TestAJournalGivesUpWhatIsTooOldTooLongOrDamaged(t *testing.T) {
	const life = time.Hour
	add := func(j *journal, changes int) {
		for range changes {
			j.add(&vault.ChunkID{}, make([]byte, vault.RefSize), false, j.clock.Now().UnixMilli())
		}
		require.NoError(t, j.writeOut())
	}
	for name, test := range map[string]struct {
		befall func(j *journal)
		kept   uint64
	}{
		"nothing":           {func(*journal) {}, 10},
		"its life":          {func(j *journal) { j.clock.SetOffset(life) }, 0},
		"a clock set back":  {func(j *journal) { j.clock.SetOffset(-2 * life) }, 0},
		"too many changes":  {func(j *journal) { add(j, fileChanges); add(j, leastKeptChanges) }, leastKeptChanges},
		"a file that grows": {func(j *journal) { add(j, 1); j.clock.SetOffset(life - time.Minute); add(j, 1); j.clock.SetOffset(life) }, 0},
		"rot": {func(j *journal) {
			file, err := j.fs.OpenReadWrite(j.path(j.files[0]), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("rot"), changeBytes)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			_, err = j.read(0, 10)
			require.ErrorIs(t, err, errNotKept)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, _, err := openStore(vfs.NewMem(), "entries", quiet, nil)
			require.NoError(t, err)
			defer func() { require.NoError(t, s.close(false)) }()
			s.keep()
			j := &s.journal
			add(j, 10)
			test.befall(j)
			require.NoError(t, j.trim(life, 0))
			kept := j.extent()
			require.Equal(t, test.kept, kept.end-kept.first)
			require.Equal(t, kept.first > 0, kept.horizon > 0)
			names, err := j.fs.List(j.dir)
			require.NoError(t, err)
			require.Equal(t, test.kept == 0, len(names) == 0)
			add(j, 1)
			_, err = j.read(kept.end, kept.end+1)
			require.NoError(t, err)
		})
	}
}

func TestThePatrolTakesBetweenHalfADayAndAMonth(t *testing.T) {
	for stored, hours := range map[int64]int64{1200: 12, 100_000: 12, 1_000_000: 62, 6_000_000_000: 720} {
		require.Equal(t, hours, (stored+entriesInATurn(stored)-1)/entriesInATurn(stored), stored)
	}
}
