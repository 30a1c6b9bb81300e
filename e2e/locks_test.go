//go:build unix

package e2e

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
	"github.com/lockvault/lockvault/internal/vault"
)

var bothSites = []string{"east", "west"}

func (c *cluster) skewSites(offset string, sites ...string) {
	c.t.Helper()
	for _, site := range sites {
		c.dev("skew", site, "--", offset)
	}
}

// listedAt counts the sites that list a backup.
func (u *user) listedAt(id string) (sites int) {
	u.t.Helper()
	for _, site := range bothSites {
		if slices.ContainsFunc(u.list("--site", site), func(b listed) bool { return b.ID == id }) {
			sites++
		}
	}
	return sites
}

// leaderOf returns the name of the node that leads a site's only cell.
func (c *cluster) leaderOf(site string) (name string) {
	c.t.Helper()
	eventually(c.t, "a leader at "+site, func() bool {
		for _, s := range c.status().Sites {
			if s.Name == site && len(s.Leaders) == 1 {
				name = s.Leaders[0]
			}
		}
		return name != ""
	})
	return name
}

func TestPromise2_WrongClocksEndNoLockUnderDefaultSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	folder := makeTree(t, 1, 5, 20_000)
	// Ten minutes of skew pass these dates, and no run of this test does.
	locked := c.backup(folder, "records", "--lock", "9m", "--keep", "1s", "--site", "east").ID
	kept := c.backup(folder, "laptop", "--keep", "9m", "--site", "west").ID
	nothingIsFreed := func(c *cluster) {
		c.t.Helper()
		for _, site := range bothSites {
			c.fails(3, "erase", locked, "--yes", "--site", site)
			c.fails(3, "lock", locked, "--for", "1s", "--site", site)
		}
		c.ok("gc", "--wait")
		for _, id := range []string{locked, kept} {
			require.Equal(c.t, 2, c.listedAt(id))
			c.restores(id, folder)
		}
	}
	for _, fault := range []struct {
		name  string
		cause func(*cluster)
	}{
		{"the leader is ten minutes fast", func(c *cluster) {
			leader := c.leaderOf("east")
			c.dev("skew", leader, "10m")
			require.Contains(c.t, fmt.Sprint(c.status().Sites[0].WrongClocks), leader, "status names a wrong clock")
		}},
		{"a site is ten minutes fast", func(c *cluster) { c.skewSites("10m", "east") }},
		{"a site is ten minutes slow", func(c *cluster) { c.skewSites("-10m", "west") }},
		{"every clock jumps ten years", func(c *cluster) { c.skewSites("3653d", bothSites...) }},
		{"every clock goes back ten years", func(c *cluster) { c.skewSites("-3653d", bothSites...) }},
		{"every clock creeps forward", func(c *cluster) {
			for step := range 12 {
				c.skewSites(fmt.Sprint(5*step, "m"), bothSites...)
				c.fails(3, "erase", locked, "--yes")
			}
		}},
		{"the cluster is down while the dates pass", func(c *cluster) {
			c.dev("down")
			c.dev("up")
			c.skewSites("30d", bothSites...)
		}},
		{"leaders change over and over", func(c *cluster) {
			for _, site := range slices.Repeat(bothSites, 2) {
				c.skewSites("30d", bothSites...)
				leader := c.leaderOf(site)
				c.dev("kill", leader)
				c.fails(3, "erase", locked, "--yes")
				c.dev("start", leader)
			}
		}},
	} {
		t.Run(fault.name, func(t *testing.T) {
			c := c.in(t)
			c.skewSites("0s", bothSites...)
			fault.cause(c)
			nothingIsFreed(c)
		})
	}
}

func TestLocksHoldsAndErasure(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--max-skew", "2s", "--policy-delay", "2s")
	folder := makeTree(t, 2, 5, 20_000)
	sharer := c.backup(folder, "sharer").ID
	for _, test := range []struct {
		name string
		run  func(c *cluster, folder string)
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
		t.Run(test.name, func(t *testing.T) { test.run(c.in(t), folder) })
	}
	c.ok("gc", "--wait")
	c.restores(sharer, folder)
}

func locksEndOnTime(c *cluster, folder string) {
	began := time.Now()
	locked := c.backup(folder, "db", "--lock", "2s").ID
	expiring := c.backup(folder, "db", "--lock", "2s", "--keep", "1s").ID
	var lockLasted, expiryTook time.Duration
	eventually(c.t, "the lock to end and the other backup to expire", func() bool {
		if lockLasted == 0 {
			r := c.run("erase", locked, "--yes")
			require.Contains(c.t, []int{0, 3}, r.code, r.stderr)
			if r.code == 0 {
				lockLasted = time.Since(began)
			}
		}
		if expiryTook == 0 && c.listedAt(expiring) == 0 {
			expiryTook = time.Since(began)
		}
		return lockLasted > 0 && expiryTook > 0
	})
	c.t.Logf("the lock ended after %v, and the backup expired after %v", lockLasted, expiryTook)
	require.Greater(c.t, min(lockLasted, expiryTook), 4*time.Second, "the lock, plus the allowed skew")
	c.fails(4, "restore", expiring, filepath.Join(c.t.TempDir(), "out"))
}

func wildClocksAddNoYears(c *cluster, folder string) {
	defer c.skewSites("0s", bothSites...)
	for _, site := range bothSites {
		c.skewSites("3653d", site)
		c.ok("lock", c.backup(folder, "wild").ID, "--for", "1h")
	}
	for _, b := range c.list("--source", "wild") {
		require.WithinDuration(c.t, time.Now(), *b.LockedUntil, 2*time.Hour)
	}
}

func refusalsAreFinal(c *cluster, folder string) {
	unlocked := c.backup(folder, "db", "--site", "east").ID
	locked := c.backup(folder, "db", "--site", "east").ID
	c.ok("hold", locked, "--name", "case", "--reason", "a court order")
	c.ok("lock", locked, "--for", "1s")
	c.fails(3, "erase", locked, "--yes", "--site", "west")
	c.dev("cut")
	c.fails(3, "erase", locked, "--yes", "--site", "east")
	var refused sync.WaitGroup
	for _, site := range bothSites {
		refused.Go(func() {
			if r := c.run("erase", unlocked, "--yes", "--site", site); r.code != 5 {
				c.t.Errorf("an erasure at %s during a cut exited %d: %s", site, r.code, r.stderr)
			}
		})
	}
	refused.Wait()
	c.dev("heal")
	c.ok("release", locked, "--name", "case", "--reason", "closed")
	c.dev("down")
	c.dev("up")
	// This backup goes only after the earlier lock has ended, and the leaders have done their rounds.
	later := c.backup(folder, "db", "--keep", "1s", "--site", "east").ID
	eventually(c.t, "a later backup to expire", func() bool { return c.listedAt(later) == 0 })
	for _, id := range []string{locked, unlocked} {
		require.Equal(c.t, 2, c.listedAt(id))
		c.restores(id, folder)
	}
}

func racesHaveOneWinner(c *cluster, folder string) {
	for round := range 16 {
		id := c.backup(folder, "racer", "--site", bothSites[round%2]).ID
		var lock, erase result
		var racing sync.WaitGroup
		racing.Go(func() { lock = c.run("lock", id, "--for", "1h", "--site", bothSites[round/2%2]) })
		racing.Go(func() { erase = c.run("erase", id, "--yes", "--site", bothSites[round/4%2]) })
		racing.Wait()
		require.Contains(c.t, [][3]int{{0, 3, 2}, {4, 0, 0}}, [3]int{lock.code, erase.code, c.listedAt(id)}, lock.stderr+erase.stderr)
	}
}

func holdsStand(c *cluster, folder string) {
	id := c.backup(folder, "held").ID
	c.ok("hold", id[:8], "--name", "case 1", "--reason", "a court order", "--site", "east")
	c.ok("hold", "latest", "--source", "held", "--name", "case 2", "--reason", "an inquiry", "--site", "west")
	require.Contains(c.t, c.ok("list", "--source", "held"), "held: case 1, held: case 2")
	c.ok("release", id, "--name", "case 1", "--reason", "settled")
	c.fails(4, "release", id, "--name", "case 1", "--reason", "settled")
	require.Contains(c.t, c.fails(3, "erase", id, "--yes"), "case 2")
	c.ok("release", id, "--name", "case 2", "--reason", "closed")
	c.ok("erase", id, "--yes")
}

func erasureGivesAReceipt(c *cluster, folder string) {
	id, file := c.backup(folder, "patient").ID, filepath.Join(c.t.TempDir(), "receipt.json")
	require.Equal(c.t, 1, c.pipe([]byte("no\n"), "erase", id).code)
	require.Equal(c.t, 1, c.run("erase", id).code)
	c.fails(1, "erase", id, "--yes", "--receipt", filepath.Join(file, "in no folder"))
	require.Equal(c.t, 2, c.listedAt(id))

	require.Zero(c.t, c.pipe([]byte("y\n"), "erase", id, "--receipt", file).code)
	require.Zero(c.t, c.listedAt(id))
	c.fails(4, "erase", id[:8], "--yes")
	for _, site := range bothSites {
		c.fails(4, "restore", id, filepath.Join(c.t.TempDir(), "out"), "--site", site)
	}
	require.Contains(c.t, c.ok("verify-receipt", file), id)
	receipt, err := os.ReadFile(file)
	require.NoError(c.t, err)
	require.NotContains(c.t, string(receipt), folder)

	again := c.ok("receipt", id)
	writeFile(c.t, file, []byte(again))
	c.ok("verify-receipt", file)
	writeFile(c.t, file, []byte(strings.Replace(again, `"requested_by": "`, `"requested_by": "not `, 1)))
	c.fails(1, "verify-receipt", file)
}

func changesOutliveLeaders(c *cluster, folder string) {
	for _, site := range bothSites {
		ids := make([]string, 6)
		for i := range ids {
			ids[i] = c.backup(folder, "storm", "--site", bothSites[i%2]).ID
		}
		leader, results := c.leaderOf(site), make([]result, len(ids))
		var changing sync.WaitGroup
		for i, id := range ids {
			changing.Go(func() {
				if time.Sleep(time.Duration(i) * 5 * time.Millisecond); i < 4 {
					results[i] = c.run("erase", id, "--yes")
				} else {
					results[i] = c.run("lock", id, "--for", "1h")
				}
			})
		}
		c.dev("kill", leader)
		changing.Wait()
		for i, id := range ids {
			require.Zero(c.t, results[i].code, results[i].stderr)
			require.Equal(c.t, i/4*2, c.listedAt(id))
		}
		c.dev("start", leader)
	}
}

func lockRolesAndLimits(c *cluster, folder string) {
	laptop := c.as(vault.Identity{Name: "laptop", Roles: vault.RoleSource, Source: "laptop"})
	id := laptop.backup(folder, "laptop", "--lock", "30d").ID
	laptop.fails(8, "backup", folder, "--source", "laptop", "--lock", "8y")
	laptop.fails(8, "erase", id, "--yes")
	laptop.fails(8, "lock", id, "--for", "60d")
	laptop.fails(8, "list", "--source", "sharer")
	require.Len(c.t, laptop.list(), 1)
	laptop.restores("latest", folder)

	c.fails(2, "lock", id, "--for", "31y")
	c.fails(3, "lock", id, "--for", "29d")
	c.ok("lock", id, "--for", "30y")
	require.WithinDuration(c.t, time.Now().AddDate(30, 0, 0), *laptop.list()[0].LockedUntil, 3*time.Hour)
	for _, unknown := range []string{"nonsense", strings.Repeat("0", 32), strings.Repeat("f", 32), "0123456789"} {
		c.fails(4, "erase", unknown, "--yes")
	}
}

func auditTellsTheStory(c *cluster, folder string) {
	id := c.backup(folder, "audited", "--site", "east").ID
	c.ok("hold", id, "--name", "case", "--reason", "a court order")
	c.fails(3, "erase", id, "--yes")
	earlier, file := c.ok("audit", "verify", "--json"), filepath.Join(c.t.TempDir(), "earlier.json")
	c.restores(id, folder, "--site", "west")
	c.ok("release", id, "--name", "case", "--reason", "closed")
	c.ok("erase", id, "--yes")

	for _, site := range bothSites {
		var events []client.AuditEvent
		eventually(c.t, "the whole trail at "+site, func() bool {
			c.json(&events, "audit", "list", "--backup", id, "--site", site)
			return len(events) >= 5
		})
		var story []string
		for _, event := range events {
			story = append(story, fmt.Sprint(event.Action, " ", event.Refused == ""))
		}
		require.Equal(c.t, []string{"hold true", "erase false", "restore true", "release true", "erase true"}, story)
	}
	writeFile(c.t, file, []byte(earlier))
	c.ok("audit", "verify", "--since", file)
	writeFile(c.t, file, []byte(strings.Replace(earlier, `"hash": "`, `"hash": "0`, 1)))
	c.fails(1, "audit", "verify", "--since", file)
	c.as(vault.Identity{Name: "operator", Roles: vault.RoleRestore}).fails(8, "audit", "list")
}
