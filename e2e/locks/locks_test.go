//go:build unix

package locks

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// listedAt counts the sites that list a backup.
func listedAt(u *e2e.User, id string) (sites int) {
	u.T.Helper()
	for _, site := range e2e.BothSites {
		if slices.ContainsFunc(u.List("--site", site), func(b e2e.Listed) bool { return b.ID == id }) {
			sites++
		}
	}
	return sites
}

func TestPromise2_WrongClocksEndNoLockUnderDefaultSettings(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	folder := e2e.MakeTree(t, 1, 5, 20_000)
	// Ten minutes of skew pass these dates, and no run of this test does.
	locked := c.Backup(folder, "records", "--lock", "9min", "--keep", "1s", "--site", "east").ID
	kept := c.Backup(folder, "laptop", "--keep", "9min", "--site", "west").ID
	nothingIsFreed := func(c *e2e.Cluster) {
		c.T.Helper()
		for _, site := range e2e.BothSites {
			c.Fails(3, "erase", locked, "--yes", "--site", site)
			c.Fails(3, "lock", locked, "--for", "1s", "--site", site)
		}
		c.OK("gc", "--wait")
		for _, id := range []string{locked, kept} {
			require.Equal(c.T, 2, listedAt(c.User, id))
			c.Restores(id, folder)
		}
	}
	for _, fault := range []struct {
		name  string
		cause func(*e2e.Cluster)
	}{
		{"the leader is ten minutes fast", func(c *e2e.Cluster) {
			leader := c.LeaderOf("east")
			c.Dev("skew", leader, "10m")
			require.Contains(c.T, fmt.Sprint(c.Status().Sites[0].WrongClocks), leader, "status names a wrong clock")
		}},
		{"a site is ten minutes fast", func(c *e2e.Cluster) { c.SkewSites("10m", "east") }},
		{"a site is ten minutes slow", func(c *e2e.Cluster) { c.SkewSites("-10m", "west") }},
		{"every clock jumps ten years", func(c *e2e.Cluster) { c.SkewSites("3653d", e2e.BothSites...) }},
		{"every clock goes back ten years", func(c *e2e.Cluster) { c.SkewSites("-3653d", e2e.BothSites...) }},
		{"every clock creeps forward", func(c *e2e.Cluster) {
			for step := range 12 {
				c.SkewSites(fmt.Sprint(5*step, "m"), e2e.BothSites...)
				c.Fails(3, "erase", locked, "--yes")
			}
		}},
		{"the cluster is down while the dates pass", func(c *e2e.Cluster) {
			c.Dev("down")
			c.Dev("up")
			c.SkewSites("30d", e2e.BothSites...)
		}},
		{"leaders change over and over", func(c *e2e.Cluster) {
			for _, site := range slices.Repeat(e2e.BothSites, 2) {
				c.SkewSites("30d", e2e.BothSites...)
				leader := c.LeaderOf(site)
				c.Dev("kill", leader)
				c.Fails(3, "erase", locked, "--yes")
				c.Dev("start", leader)
			}
		}},
	} {
		t.Run(fault.name, func(t *testing.T) {
			c := c.In(t)
			c.SkewSites("0s", e2e.BothSites...)
			fault.cause(c)
			nothingIsFreed(c)
		})
	}
}

func TestLocksHoldsAndErasure(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--max-skew", "2s", "--policy-delay", "2s")
	folder := e2e.MakeTree(t, 2, 5, 20_000)
	sharer := c.Backup(folder, "sharer").ID
	for _, test := range []struct {
		name string
		run  func(c *e2e.Cluster, folder string)
	}{
		{"R13 a lock ends once its time has passed", locksEndOnTime},
		{"R13 a lock taken under wild clocks gains no years", wildClocksAddNoYears},
		{"R5 a refusal never takes effect later", refusalsAreFinal},
		{"a racing lock and erasure have one winner", racesHaveOneWinner},
		{"several holds can stand", holdsStand},
		{"R15 an erasure gives a receipt", erasureGivesAReceipt},
		{"a dying leader gives the client no error", changesOutliveLeaders},
		{"the audit trail tells the story", auditTellsTheStory},
		{"R17 a policy locks and expires after its delay", policiesLockAndExpire},
		{"roles and limits", lockRolesAndLimits},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(c.In(t), folder) })
	}
	c.OK("gc", "--wait")
	c.Restores(sharer, folder)
}

func locksEndOnTime(c *e2e.Cluster, folder string) {
	began := time.Now()
	locked := c.Backup(folder, "db", "--lock", "2s").ID
	expiring := c.Backup(folder, "db", "--lock", "2s", "--keep", "1s").ID
	var lockLasted, expiryTook time.Duration
	e2e.Eventually(c.T, "the lock to end and the other backup to expire", func() bool {
		if lockLasted == 0 {
			r := c.Run("erase", locked, "--yes")
			require.Contains(c.T, []int{0, 3}, r.Code, r.Stderr)
			if r.Code == 0 {
				lockLasted = time.Since(began)
			}
		}
		if expiryTook == 0 && listedAt(c.User, expiring) == 0 {
			expiryTook = time.Since(began)
		}
		return lockLasted > 0 && expiryTook > 0
	})
	c.T.Logf("the lock ended after %v, and the backup expired after %v", lockLasted, expiryTook)
	require.Greater(c.T, min(lockLasted, expiryTook), 4*time.Second, "the lock, plus the allowed skew")
	c.Fails(4, "restore", expiring, filepath.Join(c.T.TempDir(), "out"))
}

func wildClocksAddNoYears(c *e2e.Cluster, folder string) {
	defer c.SkewSites("0s", e2e.BothSites...)
	for _, site := range e2e.BothSites {
		c.SkewSites("3653d", site)
		c.OK("lock", c.Backup(folder, "wild").ID, "--for", "1h")
	}
	for _, b := range c.List("--source", "wild") {
		require.WithinDuration(c.T, time.Now(), *b.LockedUntil, 2*time.Hour)
	}
}

func refusalsAreFinal(c *e2e.Cluster, folder string) {
	unlocked := c.Backup(folder, "db", "--site", "east").ID
	locked := c.Backup(folder, "db", "--site", "east").ID
	c.OK("hold", locked, "--name", "case", "--reason", "a court order")
	c.OK("lock", locked, "--for", "1s")
	c.Fails(3, "erase", locked, "--yes", "--site", "west")
	c.Dev("cut")
	c.Fails(3, "erase", locked, "--yes", "--site", "east")
	var refused sync.WaitGroup
	for _, site := range e2e.BothSites {
		refused.Go(func() {
			if r := c.Run("erase", unlocked, "--yes", "--site", site); r.Code != 5 {
				c.T.Errorf("an erasure at %s during a cut exited %d: %s", site, r.Code, r.Stderr)
			}
		})
	}
	refused.Wait()
	c.Dev("heal")
	c.OK("release", locked, "--name", "case", "--reason", "closed")
	c.Dev("down")
	c.Dev("up")
	// This backup goes only after the earlier lock has ended, and the leaders have done their rounds.
	later := c.Backup(folder, "db", "--keep", "1s", "--site", "east").ID
	e2e.Eventually(c.T, "a later backup to expire", func() bool { return listedAt(c.User, later) == 0 })
	for _, id := range []string{locked, unlocked} {
		require.Equal(c.T, 2, listedAt(c.User, id))
		c.Restores(id, folder)
	}
}

func racesHaveOneWinner(c *e2e.Cluster, folder string) {
	for round := range 16 {
		id := c.Backup(folder, "racer", "--site", e2e.BothSites[round%2]).ID
		var lock, erase e2e.Result
		var racing sync.WaitGroup
		racing.Go(func() { lock = c.Run("lock", id, "--for", "1h", "--site", e2e.BothSites[round/2%2]) })
		racing.Go(func() { erase = c.Run("erase", id, "--yes", "--site", e2e.BothSites[round/4%2]) })
		racing.Wait()
		require.Contains(c.T, [][3]int{{0, 3, 2}, {4, 0, 0}}, [3]int{lock.Code, erase.Code, listedAt(c.User, id)}, lock.Stderr+erase.Stderr)
	}
}

func holdsStand(c *e2e.Cluster, folder string) {
	id := c.Backup(folder, "held").ID
	c.OK("hold", id[:8], "--name", "case 1", "--reason", "a court order", "--site", "east")
	c.OK("hold", "latest", "--source", "held", "--name", "case 2", "--reason", "an inquiry", "--site", "west")
	require.Contains(c.T, c.OK("list", "--source", "held"), "held: case 1, held: case 2")
	c.OK("release", id, "--name", "case 1", "--reason", "settled")
	c.Fails(4, "release", id, "--name", "case 1", "--reason", "settled")
	require.Contains(c.T, c.Fails(3, "erase", id, "--yes"), "case 2")
	c.OK("release", id, "--name", "case 2", "--reason", "closed")
	c.OK("erase", id, "--yes")
}

func erasureGivesAReceipt(c *e2e.Cluster, folder string) {
	id, file := c.Backup(folder, "patient").ID, filepath.Join(c.T.TempDir(), "receipt.json")
	require.Equal(c.T, 1, c.Pipe([]byte("no\n"), "erase", id).Code)
	require.Equal(c.T, 1, c.Run("erase", id).Code)
	c.Fails(1, "erase", id, "--yes", "--receipt", filepath.Join(file, "in no folder"))
	require.Equal(c.T, 2, listedAt(c.User, id))

	require.Zero(c.T, c.Pipe([]byte("y\n"), "erase", id, "--receipt", file).Code)
	require.Zero(c.T, listedAt(c.User, id))
	c.Fails(4, "erase", id[:8], "--yes")
	for _, site := range e2e.BothSites {
		c.Fails(4, "restore", id, filepath.Join(c.T.TempDir(), "out"), "--site", site)
	}
	require.Contains(c.T, c.OK("verify-receipt", file), id)
	receipt, err := os.ReadFile(file)
	require.NoError(c.T, err)
	require.NotContains(c.T, string(receipt), folder)

	again := c.OK("receipt", id)
	e2e.WriteFile(c.T, file, []byte(again))
	c.OK("verify-receipt", file)
	e2e.WriteFile(c.T, file, []byte(again+strings.Repeat("\n", 20<<20))) // as long as an export of ten thousand
	c.OK("verify-receipt", file)
	e2e.WriteFile(c.T, file, []byte(strings.Replace(again, `"requested_by": "`, `"requested_by": "not `, 1)))
	c.Fails(1, "verify-receipt", file)
}

func changesOutliveLeaders(c *e2e.Cluster, folder string) {
	for _, site := range e2e.BothSites {
		ids := make([]string, 6)
		for i := range ids {
			ids[i] = c.Backup(folder, "storm", "--site", e2e.BothSites[i%2]).ID
		}
		leader, results := c.LeaderOf(site), make([]e2e.Result, len(ids))
		var changing sync.WaitGroup
		for i, id := range ids {
			changing.Go(func() {
				if time.Sleep(time.Duration(i) * 5 * time.Millisecond); i < 4 {
					results[i] = c.Run("erase", id, "--yes")
				} else {
					results[i] = c.Run("lock", id, "--for", "1h")
				}
			})
		}
		c.Dev("kill", leader)
		changing.Wait()
		for i, id := range ids {
			require.Zero(c.T, results[i].Code, results[i].Stderr)
			require.Equal(c.T, i/4*2, listedAt(c.User, id))
		}
		c.Dev("start", leader)
	}
}

func lockRolesAndLimits(c *e2e.Cluster, folder string) {
	laptop := c.As(vault.Identity{Name: "laptop", Roles: vault.RoleSource, Source: "laptop"})
	id := laptop.Backup(folder, "laptop", "--lock", "30d").ID
	laptop.Fails(8, "backup", folder, "--source", "laptop", "--lock", "8y")
	laptop.Fails(8, "erase", id, "--yes")
	laptop.Fails(8, "lock", id, "--for", "60d")
	laptop.Fails(8, "list", "--source", "sharer")
	require.Len(c.T, laptop.List(), 1)
	laptop.Restores("latest", folder)

	c.Fails(2, "lock", id, "--for", "31y")
	c.Fails(3, "lock", id, "--for", "29d")
	c.OK("lock", id, "--for", "30y")
	require.WithinDuration(c.T, time.Now().AddDate(30, 0, 0), *laptop.List()[0].LockedUntil, 3*time.Hour)
	for _, unknown := range []string{"nonsense", strings.Repeat("0", 32), strings.Repeat("f", 32), "0123456789"} {
		c.Fails(4, "erase", unknown, "--yes")
	}
}

func auditTellsTheStory(c *e2e.Cluster, folder string) {
	id := c.Backup(folder, "audited", "--site", "east").ID
	c.OK("hold", id, "--name", "case", "--reason", "a court order")
	c.Fails(3, "erase", id, "--yes")
	earlier, file := c.OK("audit", "verify", "--json"), filepath.Join(c.T.TempDir(), "earlier.json")
	c.Restores(id, folder, "--site", "west")
	c.OK("release", id, "--name", "case", "--reason", "closed")
	c.OK("erase", id, "--yes")

	for _, site := range e2e.BothSites {
		var events []client.AuditEvent
		e2e.Eventually(c.T, "the whole trail at "+site, func() bool {
			c.JSON(&events, "audit", "list", "--backup", id, "--site", site)
			return len(events) >= 5
		})
		var story []string
		for _, event := range events {
			story = append(story, fmt.Sprint(event.Action, " ", event.Refused == ""))
		}
		require.Equal(c.T, []string{"hold true", "erase false", "restore true", "release true", "erase true"}, story)
	}
	e2e.WriteFile(c.T, file, []byte(earlier))
	c.OK("audit", "verify", "--since", file)
	c.Fails(2, "audit", "verify", "--since", "")
	e2e.WriteFile(c.T, file, []byte(strings.Replace(earlier, `"hash": "`, `"hash": "0`, 1)))
	c.Fails(1, "audit", "verify", "--since", file)
	c.As(vault.Identity{Name: "operator", Roles: vault.RoleRestore}).Fails(8, "audit", "list")

	c.As(vault.Identity{Name: "leaver", Roles: vault.RoleCompliance}).OK("lock", c.Backup(folder, "audited").ID, "--for", "1h")
	var theirs []client.AuditEvent
	c.JSON(&theirs, "audit", "list", "--by", "leaver")
	require.Len(c.T, theirs, 1)
	require.Equal(c.T, "lock", theirs[0].Action)
}
