package lastgood_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// serverWithShare has some files of its own, and a folder of charts that cannot be read if there are none.
type serverWithShare struct{ share charts }

var ownCharts = chartsFrom(9000, 40)

func (s serverWithShare) ReadDir(folder string) ([]client.FileInfo, error) {
	if folder == "" {
		own, err := ownCharts.ReadDir(folder)
		return append(own, client.FileInfo{Name: "share", Mode: fs.ModeDir | 0o755}), err
	}
	if s.share == nil {
		return nil, fs.ErrPermission
	}
	return s.share.ReadDir(folder)
}

func (s serverWithShare) Open(file string) (io.ReaderAt, error) {
	if folder, name := path.Split(file); folder != "" {
		return s.share.Open(name)
	}
	return ownCharts.Open(file)
}

// expiringAt returns the age at which each of a source's backups would expire, under a policy that keeps next to nothing.
func expiringAt(c nodetest.TwoSites, at vault.Site, source string) map[client.BackupID]time.Duration {
	planner, err := policy.NewPlanner([]*policy.Rules{{Sources: []string{"*"}, Zone: "UTC", Within: 1, Tiers: []*policy.Tier{{}, {}, {}, {}}}})
	require.NoError(c.T, err)
	ages := map[client.BackupID]time.Duration{}
	c.ViewCurrent(c.At(at)[0], func(r rsm.Reader) {
		orders, _ := catalog.Orders(r, planner, source)
		for _, o := range orders {
			ages[o.Backup.ID()] = time.Duration(o.Age.Length)
		}
	})
	return ages
}

// requireLastNormal asks for the good backup's job. Without that, the answer must be the same, or a refusal that offers it.
func requireLastNormal(c nodetest.TwoSites, good client.BackupID) {
	c.T.Helper()
	normal, err := c.Client("east").Newest(c.Ctx, client.NewestOptions{Source: "ward", Normal: true, Job: good.String()})
	require.NoError(c.T, err)
	require.Equal(c.T, good, normal.ID)
	if age, expires := expiringAt(c, nodetest.East, "ward")[good]; expires { // a job's last backup never does
		require.GreaterOrEqual(c.T, age, policy.AlarmWindow)
	}
	unasked, err := c.Client("east").Resolve(c.Ctx, client.LastNormal, "ward")
	if _, several := errors.AsType[*client.JobsError](err); several {
		require.ErrorContains(c.T, err, good.String())
		return
	}
	require.NoError(c.T, err)
	require.Equal(c.T, good, unasked)
}

// saveWithout saves a folder but for what a filter leaves out.
func saveWithout(c nodetest.TwoSites, folder string, filter client.Filter) *client.BackupResult {
	c.T.Helper()
	options := ofWard
	options.Filter = filter
	result, err := c.Client("east").Backup(c.Ctx, client.Paths(folder), options)
	require.NoError(c.T, err)
	return result
}

var noArchive = client.Filter{Exclude: []string{"archive"}}

func saveIncomplete(c nodetest.TwoSites, server serverWithShare) *client.BackupResult {
	c.T.Helper()
	result, err := c.Client("east").Backup(c.Ctx, client.FromFS(server), ofWard)
	require.ErrorIs(c.T, err, client.Incomplete)
	return result
}

func TestR30_AnIncompleteBackupInBetweenHidesNoAttack(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		good := save(c, "east", client.FromFS(serverWithShare{share: chartsFrom(0, 200)}))
		saveIncomplete(c, serverWithShare{})
		saveIncomplete(c, serverWithShare{})
		require.True(t, save(c, "east", client.FromFS(serverWithShare{share: chartsFrom(1000, 200)})).Unusual)
		requireLastNormal(c, good.ID)
	})
}

func TestR17_AnIncompleteBackupIsNotDisplacedByOneThatLacksMore(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		h, done := nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: c.Ctx}.ByHand(nodetest.MachineNamed("ward"))
		defer done()
		h.Incomplete = true
		var names []string
		for i := range 100 {
			names = append(names, fmt.Sprintf("f%02d", i))
		}
		save := func(unread ...string) client.BackupID {
			h.Begin()
			chunk, record := nodetest.WholeChunk(h.Put([]byte("scan"))), &api.Coverage{LeftOut: [][]byte{[]byte("never")}}
			var entries []tree.Entry
			for _, name := range append(names, "share") {
				switch {
				case slices.Contains(unread, name):
					record.LeftOut = append(record.LeftOut, []byte(name))
				case name == "share":
					entries = append(entries, tree.Entry{Path: name, Kind: tree.Dir}, nodetest.FileOf("share/scan", 0, chunk))
				default:
					entries = append(entries, nodetest.FileOf(name, 0, chunk))
				}
			}
			id, err := h.Commit(&api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: record}, entries...)
			require.NoError(t, err)
			return id
		}
		for _, gap := range [][]string{{"share"}, names[:policy.LeastFiles]} {
			first, _, good := save(names[90]), save(names[91]), save(names[92])
			lacking := save(gap...)
			save(gap...)
			expiring := expiringAt(c, nodetest.West, "ward")
			require.NotContains(t, expiring, good)
			require.Contains(t, expiring, first, "one small file is no gap")
			require.Contains(t, expiring, lacking)
			save()
			require.Contains(t, expiringAt(c, nodetest.West, "ward"), good)
		}
	})
}

func TestR30_ABackupWithAnExcludeHidesNoAttackOnWhatItLeftOut(t *testing.T) {
	srv := t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(9000, 1).writeTo(t, srv)
		require.NoError(t, os.WriteFile(filepath.Join(srv, "program"), nodetest.NoiseBytes(1, 50_000), 0o644)) // so that no backup shrinks
		chartsFrom(0, 200).writeTo(t, filepath.Join(srv, "archive"))
		save(c, "east", client.Paths(srv))
		saveWithout(c, srv, noArchive)
		good := save(c, "east", client.Paths(srv))
		require.False(t, good.Unusual)
		saveWithout(c, srv, noArchive)
		saveWithout(c, srv, client.Filter{Exclude: []string{"arch*"}})
		chartsFrom(1000, 200).writeTo(t, filepath.Join(srv, "archive"))
		require.True(t, save(c, "east", client.Paths(srv)).Unusual)
		requireLastNormal(c, good.ID)
	})
}

func TestR17_AQuickJobNeitherDisplacesTheFullOneNorHidesThatItShrank(t *testing.T) {
	srv := t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(0, 4).writeTo(t, srv)
		chartsFrom(10, 2).writeTo(t, filepath.Join(srv, "home"))
		chartsFrom(20, 4).writeTo(t, filepath.Join(srv, "archive"))
		full := save(c, "east", client.Paths(srv))
		for _, quick := range []client.Filter{{OneFileSystem: true}, {ExcludeCaches: true}, noArchive} {
			earlier := saveWithout(c, srv, quick).ID
			require.Zero(t, saveWithout(c, srv, quick).ShrunkFrom)
			require.Contains(t, expiringAt(c, nodetest.East, "ward"), earlier)
			require.NotContains(t, expiringAt(c, nodetest.East, "ward"), full.ID)
		}
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(srv, "home")), os.RemoveAll(filepath.Join(srv, "archive"))))
		require.Equal(t, full.LogicalBytes, save(c, "east", client.Paths(srv)).ShrunkFrom)
	})
}

func TestR30_AFullBackupThatTheOtherSiteParkedIsFoundBehindAQuickOne(t *testing.T) {
	srv := t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(9000, 1).writeTo(t, srv)
		c.Cut()
		chartsFrom(0, 200).writeTo(t, filepath.Join(srv, "archive"))
		c.Park("west", client.Paths(srv), ofWard)
		allow := c.JoinWithoutCommits()
		saveWithout(c, srv, noArchive)
		chartsFrom(1000, 200).writeTo(t, filepath.Join(srv, "archive"))
		attack, reader := save(c, "east", client.Paths(srv)), c.Client("east")
		require.False(t, attack.Unusual, "east knows of no archive")
		allow()
		c.Await("the attack is marked", func() bool {
			listing, err := reader.Describe(c.Ctx, attack.ID)
			return err == nil && listing.Unusual
		})
	})
}

func TestR17_AnEmptyFolderStaysAcceptedAfterAnotherJob(t *testing.T) {
	spool, etc := t.TempDir(), t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(0, 1).writeTo(t, spool)
		chartsFrom(1, 1).writeTo(t, etc)
		save(c, "east", client.Paths(spool))
		require.NoError(t, os.Remove(filepath.Join(spool, "0")))
		_, err := c.Client("east").Backup(c.Ctx, client.Paths(spool), client.BackupOptions{Source: "ward", AllowEmpty: true})
		require.NoError(t, err)
		for _, other := range []client.Input{client.Paths(etc), nodetest.Text("dump")} {
			save(c, "east", other)
			_, err = c.Client("east").Backup(c.Ctx, client.Paths(t.TempDir()), ofWard)
			require.ErrorContains(t, err, "empty", "a new name is held against the source's last backup")
			save(c, "east", client.Paths(spool))
		}
	})
}

func TestR17_AFileThatIsWipedIntoHolesSparesItsLastBackup(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		h, done := nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: c.Ctx}.ByHand(nodetest.MachineNamed("ward"))
		defer done()
		save := func(chunks uint64) client.BackupID {
			h.Begin()
			extents := []tree.Extent{{Length: 1<<20 - int64(chunks)*chartBytes}}
			for seed := range chunks {
				extents = append(extents, nodetest.WholeChunk(h.Put(nodetest.NoiseBytes(seed, chartBytes))))
			}
			var files []tree.Entry
			for i, x := range extents {
				files = append(files, nodetest.FileOf(fmt.Sprintf("%03d", i), 0, x))
			}
			id, err := h.Commit(&api.Manifest{Paths: [][]byte{[]byte("/disks")}}, files...)
			require.NoError(t, err)
			return id
		}
		first, good := save(60), save(50)
		wiped := c.Describe("east", save(0))
		require.Zero(t, wiped.ShrunkFrom)
		require.True(t, wiped.Doubtful && !c.Describe("east", good).Doubtful)
		require.Less(t, expiringAt(c, nodetest.East, "ward")[first], time.Second)
		require.GreaterOrEqual(t, expiringAt(c, nodetest.East, "ward")[good], policy.AlarmWindow)
	})
}

func TestR30_AnAlarmBehindAShrunkParkedBackupStandsOnlyIfItIsTrue(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		last := map[bool]client.BackupID{}
		for isTrue, files := range map[bool]charts{false: chartsFrom(1000, 100), true: chartsFrom(2000, 100)} {
			options := client.BackupOptions{Source: fmt.Sprint("ward-", isTrue), Reread: true}
			c.Park("west", client.FromFS(chartsFrom(0, 40)), options)
			for _, between := range []charts{slices.Concat(chartsFrom(0, 40), chartsFrom(1000, 100)), chartsFrom(1000, 5)} {
				time.Sleep(3 * time.Second)
				c.Park("east", client.FromFS(between), options)
			}
			time.Sleep(3 * time.Second)
			parked := c.Park("west", client.FromFS(files), options)
			require.True(t, parked.Unusual)
			last[isTrue] = parked.ID
		}
		c.Heal()
		time.Sleep(time.Minute) // for the leaders to judge again
		for isTrue, id := range last {
			require.Equal(t, isTrue, c.Describe("east", id).Unusual)
			require.False(t, c.Describe("east", id).Doubtful, "a withdrawn alarm leaves no doubt")
		}
	})
}

func TestR17_APatternThatMatchesNothingChangesNoVerdict(t *testing.T) {
	srv := t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(0, 50).writeTo(t, srv)
		good := save(c, "east", client.Paths(srv)) // a job goes back to a backup of its own
		noTemp := client.Filter{Exclude: []string{"*.tmp"}}
		saveWithout(c, srv, noTemp)
		chartsFrom(1000, 50).writeTo(t, srv)
		require.True(t, saveWithout(c, srv, client.Filter{}).Unusual)
		requireLastNormal(c, good.ID)

		require.NoError(t, errors.Join(os.RemoveAll(srv), os.Mkdir(srv, 0o755)))
		_, err := c.Client("east").Backup(t.Context(), client.Paths(srv), client.BackupOptions{Source: "ward", Filter: noTemp, AllowEmpty: true})
		require.NoError(t, err)
		saveWithout(c, srv, client.Filter{Exclude: []string{"*.temp"}})
	})
}

func TestF213_GrowthElsewhereDoesNotHideWhatAQuickBackupLeftOut(t *testing.T) {
	srv := t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(9000, 400).writeTo(t, srv)
		chartsFrom(0, 40).writeTo(t, filepath.Join(srv, "archive"))
		var good *client.BackupResult
		for range 10 {
			good = save(c, "east", client.Paths(srv))
			time.Sleep(time.Millisecond)
		}
		chartsFrom(5000, 30).writeTo(t, filepath.Join(srv, "new"))
		require.False(t, saveWithout(c, srv, noArchive).Unusual)
		chartsFrom(1000, 40).writeTo(t, filepath.Join(srv, "archive"))
		chartsFrom(2000, 400).writeTo(t, srv)
		require.True(t, save(c, "east", client.Paths(srv)).Unusual)
		requireLastNormal(c, good.ID)
	})
}
