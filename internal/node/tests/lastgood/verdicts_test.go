package lastgood_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const chartBytes = 100

// charts is a folder that has a small file of noise for each seed.
type charts []uint64

func chartsFrom(first uint64, count int) (c charts) {
	for i := range uint64(count) {
		c = append(c, first+i)
	}
	return c
}

func (c charts) ReadDir(string) (infos []client.FileInfo, err error) {
	for i, seed := range c {
		changed := time.Unix(1e6+int64(seed), 0)
		infos = append(infos, client.FileInfo{
			Name: fmt.Sprintf("%05d", i), Mode: 0o644, Size: chartBytes, ModTime: changed, ChangeTime: changed, Inode: uint64(i + 1),
		})
	}
	return infos, nil
}

func (c charts) Open(path string) (io.ReaderAt, error) {
	i, err := strconv.Atoi(path)
	return bytes.NewReader(nodetest.NoiseBytes(c[i], chartBytes)), err
}

func (c charts) writeTo(t *testing.T, folder string) {
	require.NoError(t, os.MkdirAll(folder, 0o755))
	for i, seed := range c {
		require.NoError(t, os.WriteFile(filepath.Join(folder, strconv.Itoa(i)), nodetest.NoiseBytes(seed, chartBytes), 0o644))
	}
}

var ofWard = client.BackupOptions{Source: "ward", Reread: true}

func save(c nodetest.TwoSites, siteName string, input client.Input) *client.BackupResult {
	c.T.Helper()
	result, err := c.Client(siteName).Backup(c.Ctx, input, ofWard)
	require.NoError(c.T, err)
	return result
}

func TestR30_AParkedBackupIsComparedWithTheLastParkedOne(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		save(c, "east", client.FromFS(chartsFrom(0, 10)))
		c.Cut()
		park := func(files charts) *client.BackupResult { return c.Park("east", client.FromFS(files), ofWard) }
		files := chartsFrom(0, 200)
		require.False(t, park(files).Unusual)
		require.True(t, park(chartsFrom(1000, 200)).Unusual)
		require.EqualValues(t, 200*chartBytes, park(chartsFrom(1000, 10)).ShrunkFrom)
	})
}

func TestR30_ABackupIsJudgedAgainWhenTheOtherSitesParkedOneComesBeforeIt(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		save(c, "east", client.FromFS(chartsFrom(0, 10)))
		c.Cut()
		good := c.Park("east", client.FromFS(chartsFrom(0, 200)), ofWard).ID
		allow := c.JoinWithoutCommits()
		attack := save(c, "west", client.FromFS(chartsFrom(1000, 200)))
		require.False(t, attack.Unusual, "west knows only of ten files")
		after := save(c, "west", client.FromFS(chartsFrom(1000, 200))).ID
		allow()
		for _, at := range nodetest.SiteNames {
			reader := c.Client(at)
			c.Await("the next backup carries the alarm on", func() bool {
				listing, err := reader.Describe(c.Ctx, after)
				return err == nil && !listing.Alarmed.IsZero()
			})
			require.True(t, c.Describe(at, attack.ID).Unusual)
			normal, err := c.Client(at).Resolve(c.Ctx, client.LastNormal, "ward")
			require.NoError(t, err)
			require.Equal(t, good, normal)
		}
	})
}

func TestR30_ABackupOfOtherPathsInBetweenHidesNoAttack(t *testing.T) {
	top := t.TempDir()
	etc, home := filepath.Join(top, "etc"), filepath.Join(top, "home")
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		const files = 5000 // a tree so large is surveyed only where it differs from its parent
		chartsFrom(0, 1).writeTo(t, etc)
		chartsFrom(1, files).writeTo(t, home)
		save(c, "east", client.Paths(etc, home))
		chartsFrom(1+files, files).writeTo(t, home)
		save(c, "east", client.Paths(top))
		attack := save(c, "east", client.Paths(etc, home))
		require.EqualValues(t, files, c.Describe("east", attack.ID).Churn.ChangedFiles)
		require.True(t, attack.Unusual)
	})
}

func TestR17_ABackupOfOtherPathsInBetweenHidesNoEmptiedFolder(t *testing.T) {
	top := t.TempDir()
	etc, home := filepath.Join(top, "etc"), filepath.Join(top, "home")
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(0, 9).writeTo(t, etc)
		chartsFrom(9, 1).writeTo(t, home)
		save(c, "east", client.Paths(etc, home))
		save(c, "east", nodetest.Text("dump"))
		require.NoError(t, os.Remove(filepath.Join(home, "0")))
		for _, options := range []client.BackupOptions{ofWard, {Source: "ward", BytesPerSecond: 1 << 30}} { // without an upload, and with one
			_, err := c.Client("east").Backup(c.Ctx, client.Paths(etc, home), options)
			require.ErrorContains(t, err, home+" is empty")
		}
		_, err := c.Client("east").Backup(c.Ctx, client.Paths(etc, home), client.BackupOptions{Source: "ward", AllowEmpty: true})
		require.NoError(t, err)
		save(c, "east", nodetest.Text("dump"))
		save(c, "east", client.Paths(etc, home))
	})
}

func TestR30_ASecondCopyOfTheSameFilesRaisesNoAlarm(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		files := client.FromFS(chartsFrom(0, 200))
		c.Cut()
		for _, at := range nodetest.SiteNames {
			c.Park(at, files, client.BackupOptions{Source: at})
		}
		c.Heal()
		for range 3 { // one of the two gives its copies up
			c.CollectGarbage()
			time.Sleep(nodetest.SettleTime)
			for _, at := range nodetest.SiteNames {
				made, err := c.Client(at).Backup(c.Ctx, files, client.BackupOptions{Source: at})
				require.NoError(t, err)
				require.Equal(t, new(client.Churn), c.Describe(at, made.ID).Churn)
			}
		}
	})
}

func TestR17_APolicyLocksAParkedBackupThatIsCommittedAfterANewerOne(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		isLocked := func(id client.BackupID) func() bool { // a listing would set the lock itself
			return func() (locked bool) {
				c.View(c.At(nodetest.East)[0], func(r rsm.Reader) { locked = catalog.GetBackup(r, id).GetLock() != nil })
				return locked
			}
		}
		c.SetPolicy(time.Hour, 7)
		c.Cut()
		first := c.ParkNoise("east", "ward", 1)
		allow := c.JoinWithoutCommits()
		c.Await("the newer one is locked", isLocked(save(c, "east", nodetest.Noise(2, nodetest.ParkedBytes)).ID))
		time.Sleep(time.Minute) // for the policies to come to rest
		allow()
		c.Await("the day's first is locked", isLocked(first))
	})
}

// editingRecords changes the record of each backup that is committed while something runs.
func editingRecords(c nodetest.TwoSites, edit func(*catalog.Commit), run func()) {
	c.BeforeProposals(func(p *nodetest.Proposal) {
		command := new(catalog.Command)
		if p.Machine != rsm.Catalog || command.UnmarshalVTUnsafe(p.Command[1:]) != nil {
			return
		}
		if command.GetCommit() != nil {
			edit(command.GetCommit())
		}
		for _, member := range command.GetCommitGroup().GetMembers() {
			edit(member.Commit)
		}
		p.Command = command.Encode()
	})
	defer c.BeforeProposals(func(*nodetest.Proposal) {})
	run()
}

// spoilManifests makes backups that cannot be opened, as if their keys were lost.
func spoilManifests(c nodetest.TwoSites, run func()) {
	editingRecords(c, func(commit *catalog.Commit) { commit.Backup.SealedManifest = make([]byte, 100) }, run)
}

func TestR17_ADamagedBackupHidesNoEmptiedFolder(t *testing.T) {
	top := t.TempDir()
	etc, home := filepath.Join(top, "etc"), filepath.Join(top, "home")
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(0, 9).writeTo(t, etc)
		chartsFrom(9, 1).writeTo(t, home)
		save(c, "east", client.Paths(etc, home))
		spoilManifests(c, func() { save(c, "east", client.Paths(etc, home)) })
		require.NoError(t, os.Remove(filepath.Join(home, "0")))
		_, err := c.Client("east").Backup(c.Ctx, client.Paths(etc, home), ofWard)
		require.ErrorContains(t, err, home+" is empty")
	})
}

// withMounts runs a test on a source that has one backup with a mount. save makes another.
func withMounts(t *testing.T, test func(c nodetest.TwoSites, h *nodetest.ByHand, save func())) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		h, done := nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: c.Ctx}.ByHand(nodetest.MachineNamed("ward"))
		defer done()
		save := func() {
			h.Begin()
			manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{Mounts: []*api.Mount{{}}}}
			_, err := h.Commit(manifest, nodetest.FileOf("scan", 0, nodetest.WholeChunk(h.Put([]byte("scan")))))
			require.NoError(t, err)
		}
		save()
		test(c, h, save)
	})
}

func TestR17_ASourcesMountsOutlastABackupThatCannotBeOpened(t *testing.T) {
	withMounts(t, func(c nodetest.TwoSites, h *nodetest.ByHand, save func()) {
		spoilManifests(c, save)
		h.Begin()
		require.Len(c.T, h.Begun.ParentManifest.GetCoverage().GetMounts(), 1)
	})
}

// ownMounts returns the mounts that the next backup of /srv is told of for its series: apart, or as its parent's.
func ownMounts(h *nodetest.ByHand) ([]*api.Mount, error) {
	begun, err := api.Begin.Call(h.Ctx, h.Route, &api.BeginRequest{Source: "ward", Outline: &api.Manifest{Paths: [][]byte{[]byte("/srv")}}})
	return cmp.Or(begun.GetSeriesMounts(), begun.GetParentManifest().GetCoverage()).GetMounts(), err
}

func TestR17_MountsAreNotForgottenWhileKeysAreOutOfReach(t *testing.T) {
	withMounts(t, func(c nodetest.TwoSites, h *nodetest.ByHand, _ func()) {
		var twinAsked atomic.Bool
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "keys.reveal" {
				twinAsked.Store(true)
			}
			if call.Method == "keys.fetch" && !twinAsked.Load() {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
			return call.Send()
		})
		h.Begin()
		require.Len(c.T, h.Begun.ParentManifest.GetCoverage().GetMounts(), 1, "the other site's key serves")

		allow := c.RefuseCalls("keys.fetch")
		_, err := ownMounts(h)
		require.ErrorIs(c.T, err, vault.Unavailable, "a backup of those paths waits")
		require.ErrorContains(c.T, err, "a missing mount")
		h.Begin() // one of other paths does not
		allow()
		_, err = h.Commit(&api.Manifest{Paths: [][]byte{[]byte("/etc")}}, nodetest.FileOf("f", 0, nodetest.WholeChunk(h.Put([]byte("f")))))
		require.NoError(c.T, err)
		mounts, err := ownMounts(h)
		require.NoError(c.T, err)
		require.Len(c.T, mounts, 1, "although the source's last backup knows of none")
	})
}

func TestR24_AMachineWithMountsParksWithoutItsLastBackupsKey(t *testing.T) {
	srv := t.TempDir()
	withMounts(t, func(c nodetest.TwoSites, h *nodetest.ByHand, _ func()) {
		outline := &api.Manifest{Paths: [][]byte{[]byte(srv)}}
		h.Begin()
		record := &api.Coverage{Mounts: []*api.Mount{{Point: []byte(srv + "/share")}}, MoreMounts: []uint64{7}}
		record.MountSums = []*api.MountSums{{Folder: []byte("/summed"), Groups: make([]byte, 40)}}
		_, err := h.Commit(&api.Manifest{Paths: outline.Paths, Coverage: record}, nodetest.FileOf("scan", 0))
		require.NoError(c.T, err)
		chartsFrom(0, 1).writeTo(t, srv)
		c.Cut()
		allow := c.RefuseCalls("keys.fetch")
		c.Park("east", client.Paths(srv), ofWard)
		c.Park("east", client.Paths(srv), ofWard)
		allow()
		c.Heal()
		begun, err := api.Begin.Call(h.Ctx, h.Route, &api.BeginRequest{Source: "ward", Outline: outline})
		require.NoError(c.T, err)
		require.Contains(c.T, begun.SeriesMounts.String(), srv+"/share", "the mount is still expected")
		require.Contains(c.T, begun.SeriesMounts.MoreMounts, uint64(7))
		require.Contains(c.T, begun.SeriesMounts.String(), "/summed")
		require.Empty(c.T, begun.SeriesMounts.MountsOf)
	})
}

func TestR17_APolicyCanBeUndoneAfterTheSitesWereApartForAllOfItsDelay(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.PolicyDelay = int64(20 * time.Second) }, func(t *testing.T, s *nodetest.Steered) {
		c := nodetest.TwoSites{Steered: s, Ctx: t.Context()}
		admin, id := c.Client(""), c.Save("east", "ward")
		seen, err := admin.Policies(c.Ctx)
		require.NoError(t, err)
		mistake := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: 1, Tiers: []*client.PolicyTier{{LockYears: 7}, {}, {}, {}}}
		seen, err = admin.SetPolicy(c.Ctx, seen, "p", mistake)
		require.NoError(t, err)
		c.Cut()
		time.Sleep(time.Minute)
		c.Heal()
		time.Sleep(30 * time.Second)
		_, err = admin.UndoPolicy(c.Ctx, seen, "p")
		require.NoError(t, err)
		require.Zero(t, c.Describe("east", id).LockedUntil)
	})
}
