package lastgood_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withClocks runs something while some clocks are wrong, and then puts them right.
func withClocks(c nodetest.TwoSites, machines []*nodetest.Machine, by time.Duration, run func()) {
	const noticed = 3 * time.Second
	c.Skew(machines, by)
	time.Sleep(noticed)
	run()
	c.Skew(machines, 0)
	time.Sleep(noticed)
}

func requireOrder(c nodetest.TwoSites, want ...client.BackupID) {
	c.T.Helper()
	for _, at := range nodetest.SiteNames {
		var got []client.BackupID
		for _, l := range nodetest.Collect(c.T, c.Client(at).List(c.Ctx, "ward")) {
			got = append(got, l.ID)
		}
		require.Equal(c.T, want, got, at)
	}
}

func TestR24_ClocksThatWereOnceFastDoNotOrderParkedBackups(t *testing.T) {
	for name, fastSource := range map[string]string{"for another source": "other", "for the same source": "ward"} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(_ *testing.T, c nodetest.TwoSites) {
				var want []client.BackupID
				withClocks(c, c.Machines, 10*time.Minute, func() {
					if id := c.Save("east", fastSource); fastSource == "ward" {
						want = append(want, id)
					}
				})
				c.Cut()
				withClocks(c, c.At(nodetest.East), 20*time.Minute, func() { c.ParkNoise("east", "other", 9) })
				for seed, at := range []string{"east", "east", "west", "east", "west"} {
					want = append(want, c.ParkNoise(at, "ward", uint64(seed)))
					time.Sleep(2 * time.Second)
				}
				allow := c.JoinWithoutCommits()
				want = append(want, c.Save("west", "ward"))
				allow()
				c.Healthy()
				requireOrder(c, want...)
			})
		})
	}
}

func TestR24_AParkedBackupStaysAfterAllThatItFollowedWhenOneIsErased(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		first, second := c.Save("east", "ward"), c.Save("east", "ward")
		c.Cut()
		var third client.BackupID
		withClocks(c, c.At(nodetest.East), 10*time.Minute, func() { third = c.ParkNoise("east", "ward", 1) })
		allow := c.JoinWithoutCommits()
		require.NoError(t, c.Erase(second))
		allow()
		c.Healthy()
		requireOrder(c, first, third)
	})
}

func TestR24_ABackupThatIsParkedOnOldDisksFollowsThoseThatItsSiteForgot(t *testing.T) {
	nodetest.WithSites(t, 1, func(_ *testing.T, c nodetest.TwoSites) {
		want := []client.BackupID{c.Save("east", "ward")}
		nodetest.RestartCutOff(c.Steered, func() { want = append(want, c.Save("east", "ward")) })
		want = append(want, c.ParkNoise("east", "ward", 1))
		c.Heal()
		requireOrder(c, append(want, c.Save("east", "ward"))...)
	})
}

func TestR24_ASiteThatReturnsWithWrongClocksMovesNoParkedBackupsDates(t *testing.T) {
	const day = 24 * time.Hour
	for _, by := range []time.Duration{-2 * day, 200 * day} {
		t.Run(by.String(), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				c.Cut()
				id := c.Park("east", nodetest.Text("dump"), client.BackupOptions{Source: "ward", Lock: client.Span{Duration: day}}).ID
				parkedAt := time.Now()
				withClocks(c, c.At(nodetest.West), by, func() {
					nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
					c.Await("it is committed", func() bool { return len(c.Parked("east")) == 0 })
				})
				require.WithinDuration(t, parkedAt, c.Describe("east", id).Created, time.Second)
				require.WithinDuration(t, time.Now().Add(day), c.Describe("east", id).LockedUntil, time.Minute)
			})
		})
	}
}

func TestR24_ASourcesOwnClockOrdersWhatItParksAtSitesThatDisagree(t *testing.T) {
	for _, untilCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("until the commit ", untilCommit), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(_ *testing.T, c nodetest.TwoSites) {
				var want []client.BackupID
				c.Cut()
				withClocks(c, c.At(nodetest.East), 10*time.Minute, func() {
					for seed, at := range []string{"west", "east", "west", "east"} {
						want = append(want, c.ParkNoise(at, "ward", uint64(seed)))
						time.Sleep(2 * time.Second)
					}
					if untilCommit {
						nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
						c.Await("all are committed", func() bool { return len(c.Parked("east"))+len(c.Parked("west")) == 0 })
					}
				})
				c.Heal()
				requireOrder(c, want...)
			})
		})
	}
}

func TestR24_AParkedBackupIsListedBeforeAnotherSourcesNewerOneAfterFastClocks(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		var want []client.BackupID
		withClocks(c, c.Machines, 10*time.Minute, func() { want = append(want, c.Save("east", "a")) })
		c.Cut()
		want = append(want, c.ParkNoise("east", "b", 1))
		allow := c.JoinWithoutCommits()
		want = append(want, c.Save("west", "c"))
		allow()
		c.Healthy()
		require.Equal(t, want, c.Saved("east"))
	})
}

func TestR24_ASiteThatHasRestartedLeavesRoomForWhatTheOtherParked(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		var want []client.BackupID
		withClocks(c, c.Machines, 10*time.Minute, func() { want = append(want, c.Save("east", "a")) })
		want = append(want, c.Save("east", "a"))
		c.StopSite(nodetest.East)
		want = append(want, c.ParkNoise("west", "b", 1))
		allow := c.RefuseCalls("rebuild.take")
		c.Boot(c.At(nodetest.East))
		want = append(want, c.Save("east", "c"))
		allow()
		c.Healthy()
		require.Equal(t, want, c.Saved("east"))
	})
}
