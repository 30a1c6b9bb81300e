package marks_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var protections = map[string]func(s *nodetest.Steered, id client.BackupID) error{
	"lock": func(s *nodetest.Steered, id client.BackupID) error {
		_, err := s.Client("").Lock(s.T.Context(), id, client.Span{Years: 7})
		return err
	},
	"hold": func(s *nodetest.Steered, id client.BackupID) error {
		_, err := s.Client("").Hold(s.T.Context(), id, "court", "an order")
		return err
	},
	"case": func(s *nodetest.Steered, _ client.BackupID) error {
		_, err := s.Client("").OpenCaseAllowing(s.T.Context(), client.AnyMayBeAbsent, "DSR", []string{"chart"}, []string{"*"}, time.Time{})
		return err
	},
}

// forgetting makes a change, cuts all power as it is acknowledged, and returns what gives machines their data folders from before it.
func forgetting(s *nodetest.Steered, change func() error) (putBack func([]*nodetest.Machine)) {
	old := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
	for i, disk := range s.CopyDisks(s.Machines) {
		old.Images[s.Machines[i]] = disk
	}
	require.NoError(s.T, change())
	s.CutPower(s.Machines, 0, rand.New(rand.NewPCG(1, 1)))
	return old.PutBack
}

func requireOnOldDisks(s *nodetest.Steered, site string, id client.BackupID) {
	_, err := s.Client(site).Describe(s.T.Context(), id)
	require.ErrorIs(s.T, err, client.Unavailable)
	status, err := s.Client(site).Status(s.T.Context())
	require.NoError(s.T, err)
	require.Contains(s.T, strings.Join(status.Problems, "\n"), "lack changes to locks, legal holds or cases")
}

func TestR16_ASiteThatHasForgottenOnlyAProtectionWaitsForItsTwin(t *testing.T) {
	for name, protect := range protections {
		for at, site := range nodetest.SiteNames {
			t.Run(name+" at "+site, func(t *testing.T) {
				t.Parallel()
				nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
					id := s.Save("east", "records")
					forgetting(s, func() error { return protect(s, id) })(s.Site(at))
					s.BootAndSettle(s.Site(at))
					requireOnOldDisks(s, site, id)
					s.Boot(s.Site(1 - at))
					s.Healthy()
					s.Halt(s.Machines)
					s.BootAndSettle(s.Site(at))
					require.NoError(s.T, s.ReadAt(site, id), "it has caught up, and now stands alone")
				})
			})
		}
	}
}

func TestR16_TwoSitesThatHaveForgottenAProtectionWaitForAnOperator(t *testing.T) {
	for name, protect := range protections {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, id := t.Context(), s.Save("east", "records")
				forgetting(s, func() error { return protect(s, id) })(s.Machines)
				s.LoseStateFolders(s.Site(0)) // one site's marks are enough
				s.BootAndSettle(s.Machines)
				requireOnOldDisks(s, "west", id)
				_, err := s.Client("").Erase(ctx, id)
				require.ErrorIs(t, err, client.Unavailable)
				forgotten, err := s.Client("").AcceptOld(ctx, "west", "both were restored from tape")
				require.NoError(t, err)
				require.Positive(t, forgotten)
				s.Healthy()
				time.Sleep(nodetest.SettleTime)

				// That word covers no later loss.
				forgetting(s, func() error { return protect(s, id) })(s.Machines)
				s.BootAndSettle(s.Machines)
				requireOnOldDisks(s, "west", id)
			})
		})
	}
}

func TestR16_NoProtectionIsAcknowledgedUnmarked(t *testing.T) {
	for step, lost := range map[string]func(*nodetest.HeldCall) bool{
		"copy": func(h *nodetest.HeldCall) bool {
			sent, _ := h.Request.(*catalog.Command)
			return slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetMirror() != nil })
		},
		"marks": func(h *nodetest.HeldCall) bool { return h.Method == "rebuild.raise" },
	} {
		for name, protect := range protections {
			t.Run(name+" without its "+step, func(t *testing.T) {
				t.Parallel()
				nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
					id := s.Save("east", "records")
					s.Steer(func(h *nodetest.HeldCall) error {
						if lost(h) {
							return vault.Errorf(vault.Unavailable, "lost")
						}
						return h.Send()
					})
					require.ErrorIs(t, protect(s, id), client.Unknown)
				})
			})
		}
	}
}

func TestR16_AProtectionNeedsNoMoreNodesThanAQuorum(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		s.Halt(slices.Concat(s.Site(0)[:3], s.Site(1)[:3]))
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, protections["lock"](s, id))
	})
}

// The link is cut, and both sites restart. East is on images of whole machines, and the client reaches both.
func TestR16_ATwinThatHasRestartedStillShowsAnOldImageToLackAProtection(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
		images := s.CopyDisks(east)
		require.NoError(t, protections["lock"](s, id))
		s.Halt(west)
		s.PutBack(east, images)
		s.Prepare(s.Machines)
		nodetest.Split(east, west)
		s.Run(s.Machines)
		time.Sleep(nodetest.SettleTime)
		_, err := s.Client("east").Describe(t.Context(), id)
		require.ErrorIs(t, err, client.Unavailable)
		for _, site := range []string{"west", "", "", "", ""} {
			listing, err := s.Client(site).Describe(t.Context(), id)
			require.NoError(t, err)
			require.False(t, listing.LockedUntil.IsZero())
		}
	})
}

func TestR16_APolicysLockIsMarkedThoughNoClientWaitsForIt(t *testing.T) {
	nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		forgetting(s, func() error {
			s.SetPolicy(time.Hour, 7)
			time.Sleep(nodetest.SettleTime)
			return nil
		})(s.Machines)
		for at, site := range nodetest.SiteNames {
			s.BootAndSettle(s.Site(at))
			requireOnOldDisks(s, site, id)
			s.Halt(s.Site(at))
		}
	})
}

// These are in the map, of which each state folder has a copy.
func TestR16_AHoldOnASourceAndARevocationOutliveBothSitesDataFolders(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		issued, err := s.Client("").Issue(ctx, []client.Grant{{Name: "eve", Roles: vault.RoleRestore}})
		require.NoError(t, err)
		forgetting(s, func() error {
			_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
			require.NoError(t, err)
			_, err = s.Client("").Revoke(ctx, "eve")
			return err
		})(s.Machines)
		s.Boot(s.Machines)
		s.Healthy()
		_, err = s.Client("").Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
		eve, err := client.New(issued[0], client.Options{Network: &s.Network})
		require.NoError(t, err)
		defer eve.Close()
		_, err = eve.Describe(ctx, id)
		require.ErrorIs(t, err, client.Denied)
	})
}
