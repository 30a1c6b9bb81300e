package marks_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// runCutOff starts machines of west out of east's reach.
func runCutOff(s *nodetest.Steered, machines []*nodetest.Machine) {
	s.Prepare(machines)
	nodetest.Split(s.Site(0), machines)
	s.Run(machines)
	time.Sleep(nodetest.SettleTime)
}

func TestR16_AFewNodesOfTheTwinShowOldImagesToLackAChangeToTheMap(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		nodetest.RestartCutOff(s, func() {
			admin := s.Client("")
			_, err := admin.HoldSources(ctx, "records", "court", "an order")
			require.NoError(t, err)
			require.NoError(t, admin.SetQuota(ctx, client.Quota{Sources: "records", Bytes: 1 << 40}))
			time.Sleep(nodetest.SettleTime)
		})
		s.Halt(s.Site(1))
		runCutOff(s, slices.Clone(s.Site(1)[:2]))
		for _, site := range []string{"east", ""} {
			_, err := s.Client(site).SourceHolds(ctx)
			require.ErrorIs(t, err, client.Unavailable)
			_, err = s.Client(site).Describe(ctx, id)
			require.ErrorIs(t, err, client.Unavailable)
			_, err = s.Client(site).Quotas(ctx)
			require.ErrorIs(t, err, client.Unavailable)
		}
		require.NoError(t, s.ReadAt("east", id))
	})
}

func TestR16_AnotherCellOfTheTwinShowsOldImagesToLackAChangeToTheMap(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, east, west, id := t.Context(), c.Site(0), c.Site(1), c.Save("east", c.Source)
		old := c.CopyDisks(east)
		_, err := c.Admin.HoldSources(ctx, c.Source, "court", "an order")
		require.NoError(t, err)
		require.NoError(t, c.Admin.SetQuota(ctx, client.Quota{Sources: c.Source, Bytes: 1 << 40}))
		c.Save("east", c.Source) // the trails of the two cells now differ
		time.Sleep(nodetest.SettleTime)
		current := c.CopyDisks(east)
		c.Halt(west)

		// Of west, two nodes of one cell run. It is never the twin of the cell that answers.
		for _, images := range []struct {
			disks []*disktest.Disk
			want  error
		}{{old, client.Unavailable}, {current, nil}} {
			c.PutBack(east, images.disks)
			c.BootAndSettle(east)
			runCutOff(c.Steered, slices.Clone(west[8:10]))
			_, err = c.Client("east").Quotas(ctx)
			require.ErrorIs(t, err, images.want)
			_, err = c.Client("east").Policies(ctx)
			require.ErrorIs(t, err, images.want)
			c.Halt(west[8:10])
			runCutOff(c.Steered, slices.Clone(west[:2]))
			_, err = c.Client("").Describe(ctx, id)
			require.ErrorIs(t, err, images.want)
			require.NoError(t, c.ReadAt("east", id))
			c.Halt(west[:2])
		}
	})
}

func TestR16_ALoneSiteListsPoliciesWhateverAConfigHasKeptOfTheLineage(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		s.SetPolicy(time.Hour, 0)
		time.Sleep(nodetest.SettleTime)
		s.Halt(s.Machines)
		s.BootAndSettle(s.Site(0))
		node, err := settings.Cached(s.Machines[0].Disk, "/data/settings", s.Machines[0].Config.Map)
		require.NoError(t, err)
		require.NotEmpty(t, node.GetLineage().RatifiedEdits())
		policiesWith := func(edit func(*site.Map)) (*client.Policies, error) {
			cfg, err := s.Secrets.Client(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
			require.NoError(t, err)
			cfg.Map = node.CloneVT()
			edit(cfg.Map)
			c, err := client.New(cfg, client.Options{Cache: client.NoCache{}, Network: &s.Network})
			require.NoError(t, err)
			s.Clients = append(s.Clients, c)
			return c.Policies(ctx)
		}
		otherLives := func(m *site.Map) {
			for _, step := range slices.Concat(m.Lineage.Made, m.Lineage.Edits) {
				step.Life ^= 1
			}
		}
		for name, edit := range map[string]func(*site.Map){
			"written by 0.4.0": func(m *site.Map) { m.Lineage, m.Change = nil, 0 },
			"rounded":          func(m *site.Map) { otherLives(m); m.Change = uint64(float64(m.Change)) },
		} {
			set, err := policiesWith(edit)
			require.NoError(t, err, name)
			require.Len(t, set.Policies, 1, name)
		}
		_, err = policiesWith(func(m *site.Map) { otherLives(m); m.Change = ^m.Change })
		require.ErrorIs(t, err, client.Unavailable, "a map of another history has the same version")
	})
}

func TestR16_AHoldThatOnlyAStragglerEverHadStopsNoListing(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id, west := t.Context(), s.Save("east", "records"), s.Site(1)
		s.Steer(func(h *nodetest.HeldCall) error {
			if command, isChange := h.Request.(*settings.Command); isChange && command.Base != 0 {
				nodetest.Split(s.Site(0), west) // as east logs it
			}
			return h.Send()
		})
		_, err := s.Client("east").HoldSources(ctx, "records", "court", "an order")
		require.ErrorIs(t, err, client.Unknown)
		time.Sleep(nodetest.SettleTime)
		holds, err := s.Client("east").SourceHolds(ctx)
		require.NoError(t, err)
		require.Len(t, holds, 1)

		s.Halt(s.Machines)
		running := slices.Concat(west, s.Site(0)[:1])
		s.Prepare(running)
		nodetest.Split(s.Site(0)[:1], west)
		s.Run(running)
		time.Sleep(nodetest.SettleTime)
		listing, err := s.Client("").Describe(ctx, id)
		require.NoError(t, err)
		require.Empty(t, listing.Holds)
		_, err = s.Client("").Quotas(ctx)
		require.NoError(t, err)
	})
}

// partHistories locks a backup after both sites have gone back, and returns east's images of the history that was abandoned.
// That has more backups, another lock under the same number in the trail, and later ones.
func partHistories(s *nodetest.Steered, id client.BackupID) []*disktest.Disk {
	other := s.Save("east", "other")
	before := s.CopyDisks(s.Machines)
	require.NoError(s.T, protections["lock"](s, other))
	for range 4 {
		abandoned := s.Save("east", "records")
		for at, name := range nodetest.SiteNames {
			_, err := s.Client(name).Lock(s.T.Context(), abandoned, client.Span{Years: uint32(1 + at)})
			require.NoError(s.T, err)
		}
	}
	parted := s.CopyDisks(s.Site(0))
	s.PutBack(s.Machines, before)
	s.Boot(s.Machines)
	s.Healthy()
	require.NoError(s.T, protections["lock"](s, id))
	s.Save("east", "records")
	time.Sleep(nodetest.SettleTime)
	return parted
}

func TestR16_ImagesOfAPartedHistoryHideNoLock(t *testing.T) {
	for name, restarted := range map[string]int{"the twin runs on": 0, "the twin restarts": 8, "two nodes of the twin restart": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, east, west, id := t.Context(), s.Site(0), s.Site(1), s.Save("east", "records")
				s.PutBack(east, partHistories(s, id))
				starting := slices.Concat(east, west[:restarted])
				if restarted > 0 {
					s.Halt(west)
					west = west[:restarted]
				}
				s.Prepare(starting)
				nodetest.Split(east, west)
				s.Run(starting)
				time.Sleep(nodetest.SettleTime)
				for _, site := range []string{"east", "west", "", "", "", ""} {
					_, err := s.Client(site).Describe(ctx, id)
					require.ErrorIs(t, err, client.Unavailable, site)
					_, err = s.Client(site).Resolve(ctx, client.Latest, "records")
					require.ErrorIs(t, err, client.Unavailable, site)
				}
			})
		})
	}
}

// Their entries have moved in the trails, and a node from before that still names them where they were.
func TestR16_PartedHistoriesThatHaveMetLackNothingOfEither(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
		parted := partHistories(s, id)
		s.Halt(west[7:])
		s.PutBack(east, parted)
		s.BootAndSettle(east)
		s.Halt(slices.Concat(east, west[:7]))
		s.BootAndSettle(slices.Concat(east, west[:7]))
		s.Halt(slices.Concat(east, west[:7]))
		s.BootAndSettle(east)
		runCutOff(s, west[7:])
		listing, err := s.Client("").Describe(t.Context(), id)
		require.NoError(t, err)
		require.NotZero(t, listing.LockedUntil)
	})
}
