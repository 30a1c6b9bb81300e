package quota

import (
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// remove ends a backup, as its twin's tombstone would.
func (l *laptop) remove(id vault.BackupID) {
	gone := &catalog.Backup{Sequence: catalog.FirstSequence + 1, Gone: &catalog.Tombstone{}}
	l.log(&catalog.Command{Id: id[:], Op: &catalog.Command_Adopt{Adopt: &catalog.Adopt{Backup: gone}}})
}

func (l *laptop) listed() (ids []vault.BackupID) {
	l.config.Log.View(func(r rsm.Reader) { ids = slices.Collect(catalog.Listed(r, "laptop", nil)) })
	return ids
}

func (l *laptop) save() error {
	commit, err := l.prepare()
	if err == nil {
		commit()
	}
	return err
}

// countingLog counts the rows that are read from it.
type countingLog struct {
	rsm.Log
	rows int
}

type countingReader struct {
	rsm.Reader
	of *countingLog
}

func (c *countingLog) View(read func(rsm.Reader)) {
	c.Log.View(func(r rsm.Reader) { read(countingReader{r, c}) })
}

func (c *countingLog) Snapshot() (rsm.Reader, func()) {
	state, release := c.Log.Snapshot()
	return countingReader{state, c}, release
}

func (r countingReader) Get(key []byte) []byte {
	r.of.rows++
	return r.Reader.Get(key)
}

func (r countingReader) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for key, value := range r.Reader.Scan(from, to) {
			r.of.rows++
			if !yield(key, value) {
				return
			}
		}
	}
}

func TestASourceAtItsQuotaCostsTheSameWithAnyNumberOfBackups(t *testing.T) {
	// Each round expires the oldest backup, makes another and is refused a third.
	costAmong := func(fit int) (rows int, tables int64) {
		l := newLaptop(t, uint64(fit)*perBackup)
		l.fresh = true
		for range fit {
			require.NoError(t, l.save())
		}
		ids, counting := l.listed(), &countingLog{Log: l.config.Log}
		l.config.Log = counting
		for round, oldest := range ids[:10] {
			if round == 5 {
				counting.rows = 0
				l.measures.Store(0)
			}
			l.remove(oldest)
			require.NoError(t, l.save())
			require.ErrorIs(t, l.save(), vault.Full)
		}
		return counting.rows, l.measures.Load()
	}
	// The oldest backups of both were charged roughly, which costs one measurement as each comes to be the first.
	fewRows, fewTables := costAmong(300)
	manyRows, manyTables := costAmong(3 * maxRoughBackups)
	require.LessOrEqual(t, manyRows, fewRows)
	require.LessOrEqual(t, manyTables, fewTables)
}

func TestAQuotaLimitsBytesAndNotTheNumberOfBackups(t *testing.T) {
	const earlier = 20_001
	l := newLaptop(t, (earlier+1)*recordBytes+chunkBytes)
	var commands []*catalog.Command
	for serial := range uint64(earlier) {
		id := vault.NewBackupID(0, 0, 2, serial)
		empty := &catalog.Backup{Source: "laptop", Order: serial + 1, Sequence: catalog.FirstSequence, Wraps: []*catalog.Wrap{{}, {}}}
		commands = append(commands, &catalog.Command{Id: id[:], Op: &catalog.Command_Adopt{Adopt: &catalog.Adopt{Backup: empty, ByName: true}}})
	}
	for some := range slices.Chunk(commands, 1000) {
		l.log(catalog.BatchOf(some))
	}
	require.NoError(t, l.save())
	require.Len(t, l.listed(), earlier+1)
	require.ErrorIs(t, l.save(), vault.Full)
}

func TestAnAccountCoversAllThatASourceKeepsAndGoesWithIt(t *testing.T) {
	for seed := range uint64(20) {
		l, random := newLaptop(t, 1<<40), rand.New(rand.NewPCG(seed, 0))
		var prepared []func()
		for range 120 {
			switch ids, step := l.listed(), random.IntN(10); {
			case step < 4:
				l.fresh, l.unrecorded = random.IntN(4) == 0, random.IntN(6) == 0
				commit, err := l.prepare()
				require.NoError(t, err)
				prepared = append(prepared, commit)
			case step < 7 && len(prepared) > 0:
				next := random.IntN(len(prepared))
				prepared[next]()
				prepared = slices.Delete(prepared, next, next+1)
			case step < 9 && len(ids) > 0:
				l.remove(ids[random.IntN(len(ids))])
			default:
				least, _ := l.truth()
				require.GreaterOrEqual(t, l.used(), least, "seed %d", seed)
			}
			now, err := l.refine(t.Context(), "laptop", func(*catalog.Account) bool { return true })
			require.NoError(t, err)
			least, most := l.truth()
			require.GreaterOrEqual(t, now.AtMost, least, "seed %d", seed)
			require.LessOrEqual(t, now.AtLeast, most, "seed %d", seed)
			require.EqualValues(t, len(l.listed()), now.Backups)
		}
		for _, id := range l.listed() {
			l.remove(id)
		}
		l.config.Log.View(func(r rsm.Reader) {
			for _, table := range []string{"cT", "cU", "cW", "cL"} {
				for row := range rsm.ScanPrefix(r, []byte(table)) {
					t.Errorf("seed %d: %q is left", seed, row)
				}
			}
		})
	}
}

// truth returns the size of the source's records with all of its distinct chunks, and with each backup's apart.
func (l *laptop) truth() (together, apart uint64) {
	all, ids := refset.Set{}, l.listed()
	l.config.Log.View(func(r rsm.Reader) {
		for _, id := range ids {
			refs, err := catalog.Union(catalog.GetBackup(r, id).EncodedRefs(r))
			require.NoError(l.t, err)
			apart += recordBytes + uint64(refs.Len())*chunkBytes
			for pack := range refs {
				all.Add(vault.Ref{Pack: pack})
			}
		}
	})
	return uint64(len(ids))*recordBytes + uint64(all.Len())*chunkBytes, apart
}

func TestAThinnedSourceIsChargedWhatEachAddsToTheOneBefore(t *testing.T) {
	const made = 12
	l := newLaptop(t, 1<<40)
	for range made {
		require.NoError(t, l.save())
	}
	for i, id := range l.listed() {
		if i%3 != 2 {
			l.remove(id)
		}
	}
	require.EqualValues(t, made*chunkBytes+made/3*recordBytes, l.used())
	l.measures.Store(0)
	l.used()
	require.Zero(t, l.measures.Load(), "what was measured was not kept")
}

func TestARefusedSourceIsReportedUntilItHasANewBackupOrQuota(t *testing.T) {
	l := newLaptop(t, 2*perBackup)
	l.fresh = true
	reported := func() []string {
		report := new(api.NodeReport)
		l.Report(report)
		return report.RefusedSources
	}
	for _, mend := range []func(){
		func() { l.remove(l.listed()[0]); require.NoError(t, l.save()) },
		func() { setQuota(l.config.Limits, "*", l.config.Limits.Of("laptop")+1) },
	} {
		for l.save() == nil {
			require.Empty(t, reported())
		}
		require.Equal(t, []string{"laptop"}, reported())
		mend()
		require.Empty(t, reported())
	}
}
