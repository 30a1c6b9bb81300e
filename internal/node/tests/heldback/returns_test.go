//go:build unix

package heldback_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func saveRota(s *nodetest.Steered) client.BackupID {
	saved, err := s.Client("east").Backup(s.T.Context(), nodetest.Rota(), client.BackupOptions{Source: "ward"})
	require.NoError(s.T, err)
	return saved.ID
}

// settlesAs checks the state of the case DSR, once the leaders have had time to look at everything.
func settlesAs(s *nodetest.Steered, state string) {
	time.Sleep(5 * time.Minute)
	for _, at := range nodetest.SiteNames {
		c, err := s.Client(at).Case(s.T.Context(), "DSR")
		require.NoError(s.T, err)
		require.Equal(s.T, state, c.State(), at)
	}
}

// withoutCutoffs has the logs keep only what 0.5.0 did of a closing, until upgrade is called.
func withoutCutoffs(s *nodetest.Steered) (upgrade func()) {
	s.BeforeProposals(func(p *nodetest.Proposal) {
		command := new(cases.Command)
		if p.Machine != rsm.Cases || command.UnmarshalVT(p.Command[1:]) != nil {
			return
		}
		if command.Cutoff != nil {
			command.Cutoff.Reference, command.Cutoff.Date = "no case", 0
		}
		if command.Case != nil {
			command.Case.Cutoff = 0
		}
		raw, _ := command.MarshalVT()
		p.Command = append([]byte{p.Command[0]}, raw...)
	})
	return func() { s.BeforeProposals(func(*nodetest.Proposal) {}) }
}

func TestAPartedHistoryReopensACaseThatAnEarlierReleaseClosed(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
		s.Save("east", "ward")
		partHistories(s, func() { saveRota(s) }, func() {
			upgrade := withoutCutoffs(s)
			closeAbsent(s, "DSR", "ward")
			upgrade()
		})
		settlesAs(s, "open")
	})
}

func TestAPartedHistoryReopensACaseWhoseOwnDisksAreAllGone(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"this", "earlier"} {
		t.Run(release, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
				s.Save("east", "ward")
				s.Steer(func(call *nodetest.HeldCall) error { // east leaves again before anyone has asked it
					if call.Method == "cases.vouch" {
						return vault.Errorf(vault.Unavailable, "lost")
					}
					return call.Send()
				})
				var putEastBack func()
				partHistories(s, func() {
					saveRota(s)
					own := s.CopyDisks(s.Site(east))
					putEastBack = func() { s.PutBack(s.Site(east), own) }
					s.Healthy()
				}, func() {
					if release == "earlier" {
						defer withoutCutoffs(s)()
					}
					closeAbsent(s, "DSR", "ward")
				})
				putEastBack()
				s.Steer(func(call *nodetest.HeldCall) error { return call.Send() })
				s.BootAndSettle(s.Site(east))
				settlesAs(s, "open")
			})
		})
	}
}

func TestABackupThatAPartedHistoryReinstatedReopensACase(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		s.Save("east", "ward")
		partHistories(s, func() {
			id := saveRota(s)
			partHistories(s,
				func() { succeeds[*client.Listing](t)(admin.Hold(ctx, id, "court", "order")) },
				func() {
					_, err := admin.Erase(ctx, id)
					require.NoError(t, err)
				})
			awaitHeldBack(s, id)
			require.NoError(t, admin.Reinstate(ctx, id, "images"))
		}, func() { closeAbsent(s, "DSR", "ward") })
		settlesAs(s, "open")
	})
}

func TestACopyThatAPartedHistoryRedactedSinceTheClosingReopensACase(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "ward")
		before := nodetest.Images(s.Cluster, s.Machines)
		s.Healthy()
		id := saveRota(s)
		withBackup := nodetest.Images(s.Cluster, s.Machines)

		s.PutBack(s.Machines, before)
		s.Boot(s.Machines)
		s.Healthy()
		closeAbsent(s, "DSR", "ward")
		withCase := s.CopyDisks(s.Site(west))

		s.PutBack(s.Machines, withBackup)
		s.Boot(s.Machines)
		s.Healthy()
		_, _, err := s.Client("").Redact(t.Context(), id, []string{"rota"})
		require.NoError(t, err)

		s.PutBack(s.Site(west), withCase)
		s.BootAndSettle(s.Site(west))
		settlesAs(s, "open")
	})
}

func TestSitesThatCatchUpInTurnReopenNoCase(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"this", "earlier"} {
		t.Run(release, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
				old := s.CopyDisks(s.Machines)
				s.Healthy()
				s.Save("east", "ward")
				upgrade := func() {}
				if release == "earlier" {
					upgrade = withoutCutoffs(s)
				}
				closeAbsent(s, "DSR", "ward")
				s.Halt(s.Machines)
				upgrade()
				s.BootAndSettle(s.Machines)
				settlesAs(s, "closed")
				for _, at := range []int{east, west} {
					machines := s.Site(at)
					s.PutBack(machines, old[at*len(machines):][:len(machines)])
					s.BootAndSettle(machines)
					settlesAs(s, "closed")
				}
			})
		})
	}
}
