package away_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withClocks runs something while some clocks are wrong, and then puts them right.
func (c twoSites) withClocks(machines []*nodetest.Machine, by time.Duration, run func()) {
	const noticed = 3 * time.Second
	c.Skew(machines, by)
	time.Sleep(noticed)
	run()
	c.Skew(machines, 0)
	time.Sleep(noticed)
}

func (c twoSites) requireOrder(want ...client.BackupID) {
	c.T.Helper()
	for _, at := range nodetest.SiteNames {
		var got []client.BackupID
		for _, l := range nodetest.Collect(c.T, c.Client(at).List(c.ctx, "ward")) {
			got = append(got, l.ID)
		}
		require.Equal(c.T, want, got, at)
	}
}

func TestR24_ClocksThatWereOnceFastDoNotOrderParkedBackups(t *testing.T) {
	for name, fastSource := range map[string]string{"for another source": "other", "for the same source": "ward"} {
		t.Run(name, func(t *testing.T) {
			withSites(t, 1, func(_ *testing.T, c twoSites) {
				var want []client.BackupID
				c.withClocks(c.Machines, 10*time.Minute, func() {
					if id := c.Save("east", fastSource); fastSource == "ward" {
						want = append(want, id)
					}
				})
				c.cut()
				c.withClocks(c.at(east), 20*time.Minute, func() { c.parkNoise("east", "other", 9) })
				for seed, at := range []string{"east", "east", "west", "east", "west"} {
					want = append(want, c.parkNoise(at, "ward", uint64(seed)))
					time.Sleep(2 * time.Second)
				}
				allow := c.joinWithoutCommits()
				want = append(want, c.Save("west", "ward"))
				allow()
				c.Healthy()
				c.requireOrder(want...)
			})
		})
	}
}

func TestR24_AParkedBackupStaysAfterAllThatItFollowedWhenOneIsErased(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		first, second := c.Save("east", "ward"), c.Save("east", "ward")
		c.cut()
		var third client.BackupID
		c.withClocks(c.at(east), 10*time.Minute, func() { third = c.parkNoise("east", "ward", 1) })
		allow := c.joinWithoutCommits()
		require.NoError(t, c.erase(second))
		allow()
		c.Healthy()
		c.requireOrder(first, third)
	})
}

func TestR24_ASiteThatReturnsWithWrongClocksMovesNoParkedBackupsDates(t *testing.T) {
	const day = 24 * time.Hour
	for _, by := range []time.Duration{-2 * day, 200 * day} {
		t.Run(by.String(), func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				c.cut()
				id := c.park("east", nodetest.Text("dump"), client.BackupOptions{Source: "ward", Lock: client.Span{Duration: day}}).ID
				parkedAt := time.Now()
				c.withClocks(c.at(west), by, func() {
					nodetest.Join(c.at(east), c.at(west))
					c.Await("it is committed", func() bool { return len(c.parked("east")) == 0 })
				})
				require.WithinDuration(t, parkedAt, c.describe("east", id).Created, time.Second)
				require.WithinDuration(t, time.Now().Add(day), c.describe("east", id).LockedUntil, time.Minute)
			})
		})
	}
}

func TestR24_ASourcesOwnClockOrdersWhatItParksAtSitesThatDisagree(t *testing.T) {
	for _, untilCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("until the commit ", untilCommit), func(t *testing.T) {
			withSites(t, 1, func(_ *testing.T, c twoSites) {
				var want []client.BackupID
				c.cut()
				c.withClocks(c.at(east), 10*time.Minute, func() {
					for seed, at := range []string{"west", "east", "west", "east"} {
						want = append(want, c.parkNoise(at, "ward", uint64(seed)))
						time.Sleep(2 * time.Second)
					}
					if untilCommit {
						nodetest.Join(c.at(east), c.at(west))
						c.Await("all are committed", func() bool { return len(c.parked("east"))+len(c.parked("west")) == 0 })
					}
				})
				c.heal()
				c.requireOrder(want...)
			})
		})
	}
}

func TestR24_AParkedBackupIsListedBeforeAnotherSourcesNewerOneAfterFastClocks(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		var want []client.BackupID
		c.withClocks(c.Machines, 10*time.Minute, func() { want = append(want, c.Save("east", "a")) })
		c.cut()
		want = append(want, c.parkNoise("east", "b", 1))
		allow := c.joinWithoutCommits()
		want = append(want, c.Save("west", "c"))
		allow()
		c.Healthy()
		require.Equal(t, want, c.saved("east"))
	})
}

func TestR24_ASiteThatHasRestartedLeavesRoomForWhatTheOtherParked(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		var want []client.BackupID
		c.withClocks(c.Machines, 10*time.Minute, func() { want = append(want, c.Save("east", "a")) })
		want = append(want, c.Save("east", "a"))
		c.stop(east)
		want = append(want, c.parkNoise("west", "b", 1))
		allow := c.refuseCalls("rebuild.take")
		c.Boot(c.at(east))
		want = append(want, c.Save("east", "c"))
		allow()
		c.Healthy()
		require.Equal(t, want, c.saved("east"))
	})
}
