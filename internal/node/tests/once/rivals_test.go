//go:build unix

package once_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// relays reports whether a call takes such a command to the other site.
func relays(h *nodetest.HeldCall, is func(*catalog.Command) bool) bool {
	sent, _ := h.Request.(*catalog.Command)
	return slices.ContainsFunc(sent.GetBatch().GetCommands(), is)
}

func decides(c *catalog.Command) bool { return c.GetDecide().GetBackup() != nil }

func reserves(c *catalog.Command) bool { return c.GetReserveName() != nil }

// Each site's commit takes so long to cross that the other's begins meanwhile.
func TestR22_RivalsAtBothSitesLeaveOneBackup(t *testing.T) {
	for name, quota := range map[string]uint64{"no quota": 0, "past half of a quota": 3 << 20} {
		t.Run(name, func(t *testing.T) {
			withArchive(t, func(t *testing.T, a archive) {
				ids := []client.BackupID{a.mustSave("", "filler", nodetest.NoiseBytes(9, 3<<19), once).ID}
				if quota > 0 {
					require.NoError(t, a.Client("").SetQuota(t.Context(), client.Quota{Sources: source, Bytes: quota}))
				}
				a.Steer(func(h *nodetest.HeldCall) error {
					if relays(h, decides) || relays(h, reserves) {
						time.Sleep(rand.N(400 * time.Millisecond))
					}
					return h.Send()
				})
				for round := range 12 {
					ids = append(ids, a.race(fmt.Sprint(round), round%3+1))
				}
				a.requireListed(ids...)
			})
		})
	}
}

// race has three clients at each site save a name at once, with so many contents among them. It returns the winner.
func (a archive) race(name string, contents int) (winner client.BackupID) {
	var (
		racing  sync.WaitGroup
		results [6]*client.BackupResult
		errs    [6]error
	)
	for i := range results {
		racing.Go(func() {
			time.Sleep(rand.N(200 * time.Millisecond))
			results[i], errs[i] = a.save(nodetest.SiteNames[i%2], name, segment(uint64(i%contents)), once)
		})
	}
	racing.Wait()
	won := slices.IndexFunc(results[:], func(r *client.BackupResult) bool { return r != nil && !r.AlreadySaved })
	require.NotEqual(a.T, -1, won, errs)
	for i, err := range errs {
		if i%contents != won%contents {
			require.ErrorIs(a.T, err, client.Locked)
			continue
		}
		require.NoError(a.T, err)
		require.Equal(a.T, results[won].ID, results[i].ID)
	}
	return results[won].ID
}

func TestR22_ASiteThatHasLostItsDisksKnowsTheNamesAndKeepsAgain(t *testing.T) {
	for lost, site := range nodetest.SiteNames {
		for _, disks := range []string{"old", "empty"} {
			t.Run(disks+" at "+site, func(t *testing.T) {
				withArchive(t, func(t *testing.T, a archive) {
					extended := a.mustSave(site, "extended", segment(1), keptFor(3*time.Minute))
					opened := a.mustSave(site, "opened", segment(1), keptFor(3*time.Minute))
					rollBack := a.Snapshot(a.Site(lost))
					a.mustSave(site, "extended", segment(1), keptFor(time.Hour))
					a.mustSave(site, "opened", segment(1), once)
					later := a.mustSave(site, "later", segment(1), once)
					rollBack()
					for _, m := range a.Site(lost) {
						if disks == "empty" {
							m.Disk = disktest.New()
						}
					}
					a.Boot(a.Site(lost))
					_, err := a.save(site, "later", segment(2), once)
					require.Contains(t, []vault.Kind{vault.Locked, vault.Unavailable}, vault.KindOf(err))
					a.Healthy()
					_, err = a.save(site, "later", segment(2), once)
					require.ErrorIs(t, err, client.Locked)
					require.Equal(t, later.ID, a.mustSave(site, "later", segment(1), once).ID)

					time.Sleep(8 * time.Minute)
					a.requireListed(extended.ID, opened.ID, later.ID)
					listed := a.ListedAt(lost)
					require.Greater(t, time.Until(listed[0].KeepUntil), 30*time.Minute)
					require.Zero(t, listed[1].KeepUntil)
				})
			})
		}
	}
}

// A cell that restarts may have lost a reservation, and has its twin begin a new round.
func TestR22_AReservationOfAnEarlierRoundDoesNotCount(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		var reservations atomic.Int32
		a.Steer(func(h *nodetest.HeldCall) error {
			if err := h.Send(); err != nil || !relays(h, reserves) || reservations.Add(1) > 1 {
				return err
			}
			var commands []*catalog.Command
			a.View(h.From, func(r rsm.Reader) { commands = catalog.ToAskAgain(r) })
			_, err := a.logAt(0).Propose(t.Context(), rsm.Catalog, catalog.BatchOf(commands).Encode())
			return err
		})
		a.requireListed(a.mustSave("east", "7", segment(1), once).ID)
		require.EqualValues(t, 2, reservations.Load())
	})
}
