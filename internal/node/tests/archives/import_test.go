package archives

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// entriesOf returns all that a backup has, but for where its chunks lie.
func (o office) entriesOf(id client.BackupID) (entries []client.Entry, contents []string) {
	require.NoError(o, o.Read(o.Ctx, id, client.ReadOptions{}, func(e *client.Entry, content io.Reader) error {
		data, err := io.ReadAll(content)
		entries, contents = append(entries, *e), append(contents, string(data))
		entries[len(entries)-1].Content = tree.Content{}
		return err
	}))
	return entries, contents
}

// oddFolder has holes, links, an empty file, and files that cross the batches of an upload.
func oddFolder(o office) string {
	top := nodetest.Folder(o.Office, "a/small", "z")
	require.NoError(o, os.WriteFile(filepath.Join(top, "a/empty"), nil, 0o640))
	require.NoError(o, os.WriteFile(filepath.Join(top, "large"), nodetest.NoiseBytes(1, 4<<20), 0o600))
	require.NoError(o, os.Link(filepath.Join(top, "z"), filepath.Join(top, "link")))
	require.NoError(o, os.Symlink("a/small", filepath.Join(top, "symlink")))
	sparse, err := os.Create(filepath.Join(top, "sparse"))
	require.NoError(o, err)
	defer sparse.Close()
	for _, at := range []int64{1 << 20, 3 << 20} {
		require.NoError(o, errOf(sparse.WriteAt(nodetest.NoiseBytes(uint64(at), 100<<10), at)))
	}
	require.NoError(o, sparse.Truncate(5<<20))
	return top
}

func (o office) setPolicy(c nodetest.TwoSites, monthly, lockYears uint32) {
	rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: int64(time.Second)}
	for range policy.Tiers {
		rules.Tiers = append(rules.Tiers, new(policy.Tier))
	}
	rules.Tiers[policy.Monthly] = &policy.Tier{Keep: monthly, LockYears: lockYears}
	seen, err := o.Policies(o.Ctx)
	require.NoError(o, err)
	require.NoError(o, errOf(o.SetPolicy(o.Ctx, seen, "all", rules)))
	c.Await("the policy is in force", func() bool {
		set, err := o.Policies(o.Ctx)
		return err == nil && !set.Waiting()
	})
}

func TestR31_AnImportBringsAllThatRetentionReads(t *testing.T) {
	inOffice(t, func(o office) {
		top := oddFolder(o)
		folder := o.Save(client.Paths(top), client.BackupOptions{Source: "ward", Job: "files", Lock: span(o.T, "7y"), Filter: client.Filter{Exclude: []string{"*.tmp"}}})
		o.Save(nodetest.Noise(1, 1<<20), client.BackupOptions{Source: "db", Job: "dump", Keep: span(o.T, "30d"), Labels: map[string]string{"ticket": "881"}})
		shrunk := o.Save(nodetest.Noise(2, 1<<10), client.BackupOptions{Source: "db", Job: "dump"})
		o.Save(nodetest.Text("wal-1"), client.BackupOptions{Source: "db", Once: true})
		require.NoError(o, errOf(o.Hold(o.Ctx, shrunk, "court", "order 7")))
		require.NoError(o, errOf(o.HoldSources(o.Ctx, "d*", "inquiry", "order 8")))
		require.NotZero(o, o.listing(shrunk).ShrunkFrom)
		dir, ids := o.written("jan", true)
		time.Sleep(30 * time.Second)

		o.elsewhere(func(there office) {
			own := there.Save(nodetest.Rota(), from("ward"))
			moved := there.imported(dir)
			require.Len(o, moved, 4)
			for _, id := range ids {
				was, is := o.listing(id), there.listing(moved[id])
				require.Equal(o, id.String()[:12], is.ID.String()[:12])
				facts := func(l *client.Listing) []any {
					var holds []string
					for _, hold := range l.Holds {
						holds = append(holds, hold.Name+hold.Reason+hold.Sources)
					}
					return []any{l.Source, l.Job, l.Created, l.LockedUntil, l.KeepUntil, l.Files, l.LogicalBytes, l.ShrunkFrom, l.Independent, l.Churn, holds}
				}
				require.Equal(o, facts(was), facts(is))
				entries, contents := o.entriesOf(id)
				entriesThere, contentsThere := there.entriesOf(is.ID)
				require.Equal(o, entries, entriesThere)
				require.True(o, len(contents) == len(contentsThere))
				for i := range contents {
					require.True(o, contents[i] == contentsThere[i], entries[i].Path)
				}
			}
			require.Equal(o, []client.BackupID{moved[folder], own}, there.all("ward"), "an old backup is not the latest")

			next, err := there.Backup(o.Ctx, client.Paths(top), client.BackupOptions{Source: "ward", Job: "files", Filter: client.Filter{Exclude: []string{"*.tmp"}}})
			require.NoError(o, err)
			require.Less(o, next.NewBytes, uint64(64<<10), "it shares the import's chunks")
			require.True(o, there.listing(next.ID).SameLine(there.listing(moved[folder])))
			require.False(o, next.Unusual || next.Doubtful)
			require.ErrorIs(o, errOf(there.Backup(o.Ctx, client.Stream("wal-1", io.LimitReader(zeros{}, 4)), client.BackupOptions{Source: "db", Once: true})), client.Locked)

			require.ErrorContains(o, errOf(there.Erase(o.Ctx, moved[folder])), `archive "jan"`)
			require.NoError(o, there.retire("jan"))
			require.ErrorContains(o, errOf(there.Erase(o.Ctx, moved[folder])), "locked until")
			left, err := there.LocksLeft(o.Ctx, []client.BackupID{moved[folder]})
			require.NoError(o, err)
			require.InDelta(o, time.Until(o.listing(folder).LockedUntil), left[moved[folder]], float64(time.Hour))
		})
	})
}

type zeros struct{}

func (zeros) Read(into []byte) (int, error) { clear(into); return len(into), nil }

func TestR31_ARepeatOnlyLengthensLocksAndAddsHolds(t *testing.T) {
	inOffice(t, func(o office) {
		locked := o.Save(nodetest.Rota(), client.BackupOptions{Source: "ward", Lock: span(o.T, "1y")})
		erased := o.Save(nodetest.Rota(), from("laptop"))
		jan, _ := o.written("jan", true)
		require.NoError(o, errOf(o.Lock(o.Ctx, locked, span(o.T, "3y"))))
		require.NoError(o, errOf(o.Hold(o.Ctx, locked, "court", "order 7")))
		feb, _ := o.written("feb", true)

		o.elsewhere(func(there office) {
			moved := there.imported(jan)
			require.Equal(o, moved, there.imported(jan))
			require.NoError(o, there.retire("jan"))
			require.NoError(o, errOf(there.Erase(o.Ctx, moved[erased])))

			made, err := there.tryImport(feb)
			require.ErrorIs(o, err, client.Locked)
			require.Equal(o, []client.ImportedBackup{{From: locked, ID: moved[locked]}}, made.Present)
			require.Equal(o, erased, made.Refused[0].ID)
			require.ErrorIs(o, errOf(there.tryImport(jan)), client.Locked)
			require.Equal(o, []client.BackupID{moved[locked]}, there.all(""))
			now := there.listing(moved[locked])
			require.Equal(o, o.listing(locked).LockedUntil, now.LockedUntil)
			require.Equal(o, []string{"feb", "jan"}, now.Archives())
			require.Len(o, now.Holds, 3)
		})

		require.NoError(o, o.retire("jan"))
		require.NoError(o, o.retire("feb"))
		_, _, err := o.Redact(o.Ctx, erased, []string{"notes"})
		require.NoError(o, err)
		made, err := o.tryImport(jan)
		require.ErrorIs(o, err, client.Locked, "its first cluster has redacted it")
		require.Empty(o, made.Added)
	})
}

func TestR31_AnInterruptedImportResumesAndAnExpiredBackupMayComeBack(t *testing.T) {
	withSites(t, 2, func(o office, c nodetest.TwoSites) {
		for seed := range uint64(4) {
			o.Save(nodetest.Noise(seed, nodetest.ParkedBytes), client.BackupOptions{Source: "db", Keep: span(o.T, "20s")})
		}
		dir, _ := o.written("jan", true)
		require.NoError(o, o.retire("jan"))
		time.Sleep(30 * time.Second)
		c.CollectGarbage()
		require.Empty(o, o.all(""))

		folder, err := client.OpenArchive(dir, o.key)
		require.NoError(o, err)
		defer folder.Close()
		ctx, cancel := context.WithCancel(o.Ctx)
		defer cancel()
		require.Error(o, errOf(c.Client("east").ImportArchive(ctx, folder, client.ImportOptions{Progress: func(uint64, uint64) { cancel() }})))
		made, err := c.Client("west").ImportArchive(o.Ctx, folder, client.ImportOptions{})
		require.NoError(o, err)
		require.Len(o, made.Present, 1)
		require.Len(o, made.Added, 3)
		c.CollectGarbage()
		for seed, id := range o.all("db") {
			c.Restores("east", id, uint64(seed))
		}
		require.Len(o, o.all("db"), 4)
	})
}

func TestR31_AnArchiveHasTheLockThatAPolicyGives(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		o.setPolicy(c, 12, 7)
		id := o.Save(nodetest.Rota(), from("ward"))
		dir, _ := o.written("jan", false)
		o.elsewhere(func(there office) {
			require.Equal(o, o.listing(id).Created.AddDate(7, 0, 0), there.listing(there.imported(dir)[id]).LockedUntil)
		})
	})
}

func TestR31_AnImportOrADatedBackupReopensItsSourcesClosedCases(t *testing.T) {
	inOffice(t, func(o office) {
		o.Save(nodetest.Rota(), from("ward"))
		dir, _ := o.written("jan", false)
		o.elsewhere(func(there office) {
			closed := func(reference, sources string) {
				open, err := there.OpenCaseAllowing(o.Ctx, client.AnyMayBeAbsent, reference, []string{"notes"}, []string{sources}, time.Time{})
				require.NoError(o, err)
				require.NoError(o, there.CloseCase(o.Ctx, open))
			}
			stateOf := func(reference string) string {
				c, err := there.Case(o.Ctx, reference)
				require.NoError(o, err)
				return c.State()
			}
			own := there.Save(nodetest.Text("dump"), from("ward"))
			there.Save(nodetest.Text("dump"), from("lab"))
			closed("of-ward", "ward")
			closed("of-lab", "lab")

			moved := there.imported(dir)
			require.Equal(o, [...]string{"open", "closed"}, [...]string{stateOf("of-ward"), stateOf("of-lab")})
			without := client.RestoreOptions{ReadOptions: client.ReadOptions{WithoutCases: true}}
			for _, id := range moved {
				require.ErrorContains(o, errOf(there.Restore(o.Ctx, id, o.TempDir(), without)), "of-ward", "it has no paths until they are given again")
			}
			require.NoError(o, errOf(there.Restore(o.Ctx, own, o.TempDir(), without)))
			there.Save(nodetest.Rota(), client.BackupOptions{Source: "lab", Taken: time.Now().AddDate(-1, 0, 0)})
			require.Equal(o, "open", stateOf("of-lab"))
		})
	})
}

func TestR31_ADatedBackupDoesNotHideAnAttackThatItSawFirst(t *testing.T) {
	inOffice(t, func(o office) {
		top := o.TempDir()
		fill := func(seed uint64) client.Input {
			for n := range uint64(60) {
				require.NoError(o, os.WriteFile(filepath.Join(top, fmt.Sprint(n)), nodetest.NoiseBytes(seed+n, 2000), 0o600))
			}
			return client.Paths(top)
		}
		o.Save(fill(100), from("ward"))
		good := o.Save(fill(100), from("ward"))
		for range 2 {
			time.Sleep(time.Second)
			o.Save(fill(200), client.BackupOptions{Source: "ward", Taken: time.Now().Add(-time.Second / 2)})
		}
		attacked := o.listing(o.Save(fill(200), from("ward")))
		require.True(o, attacked.Unusual)
		require.Equal(o, good, client.LastNormalOf(attacked, nodetest.Collect(o.T, o.List(o.Ctx, "ward")), time.Time{}).ID)
		require.False(o, o.listing(o.Save(fill(200), from("ward"))).Unusual)
	})
}

func TestR31_AHistoryKeepsItsDatesAndDisturbsNothing(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		files := func(count int) client.Input {
			return client.FromFS(nodetest.Archive{Files: count, FileBytes: 20 << 10})
		}
		dated := func(source string, input client.Input, taken time.Time, lock client.Span) client.BackupID {
			id := o.Save(input, client.BackupOptions{Source: source, Taken: taken, Lock: lock})
			require.Equal(o, taken.UnixMilli(), o.listing(id).Created.UnixMilli())
			return id
		}
		today := time.Now().UTC().Truncate(24 * time.Hour)
		month := func(back, day int) time.Time { return today.AddDate(0, -back, day-today.Day()) }
		own := o.Save(files(2), from("ward"))
		require.ErrorIs(o, errOf(o.Backup(o.Ctx, files(1), client.BackupOptions{Source: "ward", Taken: time.Now().Add(time.Hour)})), client.Invalid)
		require.ErrorContains(o, errOf(o.Backup(o.Ctx, files(0), client.BackupOptions{Source: "ward", Taken: month(1, 1)})), "--allow-empty")

		old := dated("ward", files(200), month(30, 1), client.Span{})
		thinned := dated("ward", files(1), month(30, 9), client.Span{})
		locked := dated("ward", files(3), month(20, 1), span(o.T, "1y"))
		require.WithinDuration(o, time.Now().AddDate(1, 0, 0), o.listing(locked).LockedUntil, time.Minute)
		require.Equal(o, []client.BackupID{old, thinned, locked, own}, o.all("ward"))

		dated("lab", nodetest.Noise(1, 4<<20), month(12, 1), client.Span{})
		o.Save(nodetest.Noise(2, 1<<20), from("lab"))
		o.setPolicy(c, 84, 0)
		require.NoError(o, errOf(o.GC(o.Ctx)))
		require.Equal(o, []client.BackupID{old, locked, own}, o.all("ward"))
		for _, l := range nodetest.Collect(o.T, o.List(o.Ctx, "")) {
			require.False(o, l.Unusual || l.Doubtful || l.ShrunkFrom > 0, "%+v", l)
		}
	})
}
