package histories_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func logsACase(h *nodetest.HeldCall) bool { return h.Method == "cases.merge" }

func openCase(s *nodetest.Steered, by *client.Client, path string) (*client.Case, error) {
	return by.OpenCaseAllowing(s.T.Context(), client.AnyMayBeAbsent, "DSR", []string{path}, []string{"*"}, time.Time{})
}

func saveChart(s *nodetest.Steered) client.BackupID {
	saved, err := s.Client("east").Backup(s.T.Context(), nodetest.Text("chart"), client.BackupOptions{Source: "ward"})
	require.NoError(s.T, err)
	return saved.ID
}

func TestR18_ALostOpeningDoesNotReturnInPlaceOfAnAcknowledgedCase(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), saveChart(s)
		var open *client.Case
		strayChange(s, nil, logsACase, func(c *client.Client) error {
			_, err := openCase(s, c, "letter")
			return err
		}, func() {
			var err error
			open, err = openCase(s, s.Client("east"), "chart")
			require.NoError(t, err)
			require.ErrorIs(t, s.Client("east").CloseCase(ctx, open), client.Failed, "a backup has the chart")
		})
		closed := s.Client("east").CloseCase(ctx, open) == nil
		require.NoError(t, s.ReadAt("east", id))
		require.False(t, closed, "no case closes while a backup holds its paths")
	})
}

func TestR18_ALostClosingDoesNotReturnAndEndACaseThatHasFilesAgain(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		open, err := openCase(s, s.Client("east"), "chart")
		require.NoError(t, err)
		strayChange(s, nil, func(h *nodetest.HeldCall) bool {
			sent, ok := h.Request.(*cases.Command)
			return ok && sent.Case.GetClosed() != 0
		}, func(c *client.Client) error { return c.CloseCase(ctx, open) }, func() {
			saveChart(s)
			require.ErrorIs(t, s.Client("east").CloseCase(ctx, open), client.Failed, "a backup has the chart")
		})
		now, err := s.Client("west").Case(ctx, "DSR")
		require.NoError(t, err)
		require.Zero(t, now.Closed, "a case whose closing was last refused stays open")
		now, err = s.Client("east").Case(ctx, "DSR")
		require.NoError(t, err)
		require.Equal(t, []string{"chart"}, now.Paths)
	})
}

func TestR18_TheTrailRetractsAReleaseThatNeverActed(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
		require.NoError(t, err)
		strayMap(s, func(c *client.Client) error {
			_, err := c.ReleaseSources(ctx, "records", "court", "a mistake")
			return err
		}, func() {
			require.Zero(t, s.Recorded("west", "release"))
		})
		requireCourtsHold(s, id)
		var last *client.AuditEvent
		for last, err = range s.Client("west").Audit(ctx) {
			require.NoError(t, err)
		}
		require.Equal(t, "release", last.Action)
		require.Contains(t, last.Refused, "never took effect")
		_, err = s.Client("").VerifyAudit(ctx, nil)
		require.NoError(t, err)
	})
}

func TestR18_ALostReleaseIsVoidBeforeItsSiteServes(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
		require.NoError(t, err)
		lostUntil := time.Now().Add(time.Minute)
		strayChange(s, func(h *nodetest.HeldCall) error {
			if (h.Method == "rebuild.lodged" || h.Method == "rebuild.void") && time.Now().Before(lostUntil) {
				return vault.Unavailable
			}
			return h.Send()
		}, logsAMap, func(c *client.Client) error {
			_, err := c.ReleaseSources(ctx, "records", "court", "a mistake")
			return err
		}, func() { requireCourtsHold(s, id) })
		holds, err := s.Client("east").SourceHolds(ctx)
		require.NoError(t, err)
		require.Len(t, holds, 1, "a release that both sites have shown as undone does not act later")
	})
}

// partHistories has both sites go back to images of whole machines and serve. Then west gets its own disks again.
func partHistories(s *nodetest.Steered, before, meanwhile func()) {
	partHistoriesAt(s, s.Site(1), before, meanwhile)
}

func partHistoriesAt(s *nodetest.Steered, returning []*nodetest.Machine, before, meanwhile func()) {
	old := s.CopyDisks(s.Machines)
	before()
	time.Sleep(10 * time.Second)
	own := s.CopyDisks(returning)
	s.PutBack(s.Machines, old)
	s.Boot(s.Machines)
	s.Healthy()
	meanwhile()
	s.PutBack(returning, own)
	s.Boot(returning)
	time.Sleep(3 * time.Minute) // the other site's leader reads its twin's records every two
	s.Healthy()
}

func TestR16_AReturningMapLiftsNoAcknowledgedHold(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		partHistories(s, func() {
			require.NoError(t, s.Client("").SetQuota(ctx, client.Quota{Sources: "*", Bytes: 1 << 30}))
			s.SetPolicy(1000*time.Hour, 0) // a change to the map
		}, func() {
			_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
			require.NoError(t, err)
			requireCourtsHold(s, id)
		})
		_, err := s.Client("").Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
		requireCourtsHold(s, id)
	})
}

func TestR16_ARunningSiteLearnsOfAReturningCase(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		partHistories(s, func() {
			_, err := openCase(s, s.Client(""), "chart")
			require.NoError(t, err)
		}, func() {})
		_, err := s.Client("west").Case(t.Context(), "DSR")
		require.NoError(t, err)
		_, err = s.Client("east").Case(t.Context(), "DSR")
		require.NoError(t, err, "both sites have an acknowledged case")
	})
}

func TestR16_AHoldThatAClientWasToldStandsOutlivesAReturningRelease(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
		require.NoError(t, err)
		partHistories(s, func() {
			_, err := s.Client("").ReleaseSources(ctx, "records", "court", "it has ended")
			require.NoError(t, err)
		}, func() {
			_, err := s.Client("").HoldSources(ctx, "records", "court", "a new order")
			require.ErrorContains(t, err, "already has a hold")
		})
		requireCourtsHold(s, id)
	})
}

func TestR16_ACaseThatWasOpenedInTwoHistoriesClosesOnlyOverThePathsOfBoth(t *testing.T) {
	for _, paths := range [][]string{{"chart", "letter"}, {"letter", "chart"}} {
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			ctx, id := t.Context(), saveChart(s)
			var open *client.Case
			opens := func(path string) func() {
				return func() {
					var err error
					open, err = openCase(s, s.Client(""), path)
					require.NoError(t, err)
				}
			}
			partHistories(s, opens(paths[0]), opens(paths[1]))
			for _, name := range nodetest.SiteNames {
				require.ErrorIs(t, s.Client(name).CloseCase(ctx, open), client.Failed, "a backup has the chart")
			}
			_, err := s.Client("").Erase(ctx, id)
			require.NoError(t, err)
			require.NoError(t, s.Client("").CloseCase(ctx, open))
			s.CopyDisks(s.Machines)
			for _, name := range nodetest.SiteNames {
				now, err := s.Client(name).Case(ctx, "DSR")
				require.NoError(t, err)
				require.NotZero(t, now.Closed, name)
			}
		})
	}
}

// West goes back to the moment at which it had only the deposit, and east loses its disks, so the change passes for a lost one.
func TestR16_AnAcknowledgedChangeReturnsThoughItsDepositWasMadeVoid(t *testing.T) {
	for _, kind := range []string{"hold", "case"} {
		for returns, name := range nodetest.SiteNames {
			t.Run(kind+" at "+name, func(t *testing.T) {
				nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
					ctx, id := t.Context(), s.Save("east", "records")
					images := make([]*disktest.Disk, len(s.Machines))
					s.Steer(func(h *nodetest.HeldCall) error {
						if images[0] == nil && (logsAMap(h) || logsACase(h)) {
							for i, m := range s.Machines {
								images[i] = m.Disk.CrashClone(vfs.CrashCloneCfg{})
							}
						}
						return h.Send()
					})
					var err error
					if kind == "hold" {
						_, err = s.Client("").HoldSources(ctx, "records", "court", "an order")
					} else {
						_, err = openCase(s, s.Client(""), "chart")
					}
					require.NoError(t, err)
					s.Steer(nil)
					own := imagesOf(s.Site(returns))
					s.PutBack(s.Machines, images)
					s.Boot(s.Machines)
					s.Healthy()
					require.Empty(t, shownAt(s, "west"))
					s.PutBack(s.Site(returns), own)
					s.BootAndSettle(s.Site(returns))
					s.Healthy()
					if kind == "hold" {
						requireCourtsHold(s, id)
					} else {
						require.Equal(t, []string{"case DSR has chart"}, shownAtBoth(s))
					}
				})
			})
		}
	}
}

func TestR16_ARunningSiteTakesUpTheEntriesOfItsTrailThatReturnWithTheTwin(t *testing.T) {
	for _, forked := range []bool{false, true} {
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			hold := func(name string) {
				_, err := s.Client("").HoldSources(t.Context(), "*", name, "an order")
				require.NoError(t, err)
			}
			holds := 2
			partHistories(s, func() { hold("first") }, func() {
				if forked {
					holds++
					hold("second")
				}
			})
			hold("last")
			for _, name := range nodetest.SiteNames {
				require.Equal(t, holds, s.Recorded(name, "hold"), name)
			}
			ends, err := s.Client("").VerifyAudit(t.Context(), nil)
			require.Equal(t, forked, err != nil, "%v", err)
			_, err = s.Client("").VerifyAudit(t.Context(), ends)
			require.NoError(t, err, "the fork is on record, and the copies agree")
		})
	}
}

// East returns, so that nothing in west's own trail makes that start again.
func TestR16_TheRunningSecondSiteLearnsOfAReturningCredentialAndCase(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		partHistoriesAt(s, s.Site(0), func() {
			_, err := s.Client("").Issue(t.Context(), []client.Grant{{Name: "reader", Roles: client.RoleRestore}})
			require.NoError(t, err)
			_, err = openCase(s, s.Client(""), "chart")
			require.NoError(t, err)
		}, func() {})
		require.Equal(t, []string{"case DSR has chart"}, shownAtBoth(s))
		listed, err := s.Client("west").Credentials(t.Context(), "reader")
		require.NoError(t, err)
		require.Len(t, listed, 1)
	})
}

func TestR17_APolicyThatWasLengthenedOutlivesAReturningShorterOne(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		partHistories(s, func() {
			s.SetPolicy(time.Hour, 0)
			s.SetPolicy(time.Minute, 0)
		}, func() {
			s.SetPolicy(1000*time.Hour, 0)
		})
		set, err := s.Client("").Policies(t.Context())
		require.NoError(t, err)
		require.Len(t, set.InForce(), 1)
		require.Greater(t, time.Duration(set.InForce()[0].Within), 1000*time.Hour)
		for _, p := range set.Policies {
			set, err = s.Client("").SetPolicy(t.Context(), set, p.Name, nil)
			require.NoError(t, err, "remove %s", p.Name)
		}
	})
}

func TestR18_ARepeatedHoldThatWasLostWithItsDisksUndoesNoLaterRelease(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		_, err := s.Client("").HoldSources(ctx, "*", "court", "an order")
		require.NoError(t, err)
		strayMap(s, func(c *client.Client) error {
			// The client's last resort is a hold at one site. That would be acknowledged, and rightly stand.
			s.BeforeProposals(func(p *nodetest.Proposal) {
				if command := new(catalog.Command); p.Machine == rsm.Catalog && command.UnmarshalVT(p.Command[1:]) == nil && command.GetHoldAlone() != nil {
					p.Lost = vault.Errorf(vault.Failed, "refused by the test")
				}
			})
			_, err := c.HoldSources(ctx, "*", "court", "an order")
			require.ErrorIs(t, err, client.Failed)
			return client.Unknown
		}, func() {
			_, err := s.Client("").ReleaseSources(ctx, "*", "court", "it has ended")
			require.NoError(t, err)
		})
		require.Empty(t, shownAtBoth(s))
	})
}

func TestR20_AClientListsWhatCell0ConfirmsThoughItHasSeenAHigherVersion(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, old := t.Context(), s.Client(""), s.CopyDisks(s.Machines)
		for _, sources := range []string{"a", "b"} {
			require.NoError(t, admin.SetQuota(ctx, client.Quota{Sources: sources, Bytes: 1 << 30}))
		}
		s.SetPolicy(time.Hour, 0)
		s.SetPolicy(2*time.Hour, 0)
		_, err := admin.Quotas(ctx)
		require.NoError(t, err)
		_, err = admin.Policies(ctx)
		require.NoError(t, err)
		s.PutBack(s.Machines, old)
		s.Boot(s.Machines)
		s.Healthy()
		set := client.Quota{Sources: "c", Bytes: 1 << 30}
		require.NoError(t, admin.SetQuota(ctx, set))
		listed, err := admin.Quotas(ctx)
		require.NoError(t, err)
		require.Equal(t, []client.Quota{set}, listed)
		s.SetPolicy(3*time.Hour, 0)
		policies, err := admin.Policies(ctx)
		require.NoError(t, err)
		require.EqualValues(t, 3*time.Hour, policies.Named("p").Rules.Within)
	})
}

func TestR17_ANodesConfigBringsBackNoPolicy(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.SetPolicy(time.Minute, 0)
		one := s.Machines[3:4]
		written, err := settings.Cached(one[0].Disk, "/data/settings", one[0].Config.Map)
		require.NoError(t, err)
		require.NotEmpty(t, written.Policies.GetPolicies())
		written.Lineage = nil // as release 0.4.0 writes it
		s.SetPolicy(0, 0)
		for _, disks := range [][]*disktest.Disk{imagesOf(one), emptyDisks(1)} {
			s.PutBack(one, disks)
			one[0].Config.Map = written
			s.BootAndSettle(one)
			s.Healthy()
			set, err := s.Client("").Policies(t.Context())
			require.NoError(t, err)
			require.Empty(t, set.GetPolicies())
		}
	})
}

func TestR16_ACaseThatBothHistoriesClosedCanBeExported(t *testing.T) {
	for _, openedBefore := range []bool{true, false} {
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			var open *client.Case
			opens := func() {
				var err error
				open, err = openCase(s, s.Client(""), "chart")
				require.NoError(t, err)
			}
			closes := func() {
				if !openedBefore {
					opens()
				}
				require.NoError(t, s.Client("").CloseCase(t.Context(), open))
			}
			if openedBefore {
				opens()
			}
			partHistories(s, closes, closes)
			for _, name := range nodetest.SiteNames {
				export, err := s.Client(name).ExportCase(t.Context(), open)
				require.NoError(t, err, name)
				require.Equal(t, "closed", export.State)
			}
		})
	}
}
