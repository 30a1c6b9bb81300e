package shapes_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// replaceEachOther leaves two clusters, still cut apart. Both administrators override the tiebreaker.
// Neither administrator's machine reaches the other site, so ConfirmLost would stop neither.
func replaceEachOther(t *testing.T, s *nodetest.Steered, wholeSite bool) (halves [][]*nodetest.Machine, admins []*client.Client) {
	first := s.Secrets.Map
	halves = [][]*nodetest.Machine{slices.Clone(s.Site(0)), slices.Clone(s.Site(1))}
	nodetest.Split(halves[0], halves[1])
	time.Sleep(nodetest.SettleTime)
	for at, name := range nodetest.SiteNames {
		s.Secrets.Map = first
		change := s.WithNodes(&client.Reshaping{Lost: true, WholeSite: wholeSite, WithoutTiebreaker: true}, vault.Site(at).Other(), 0, config.MinCellNodes)
		for _, n := range change.Add {
			n.Address = name + "s-" + n.Address
		}
		added := s.ReshapeBy(s.ClientAmong(name, halves[at]), change)
		admins = append(admins, s.Client(""))
		s.Boot(added)
		halves[at] = append(halves[at], added...)
		nodetest.Split(halves[0], halves[1])
		require.NoError(t, admins[at].WaitHealthy(t.Context(), nodetest.Patience))
	}
	return halves, admins
}

// awaitFailedRound returns just after cell 0 has given up a regular round of questions to the replaced nodes.
func awaitFailedRound() { time.Sleep(pace.ToBeat(30*time.Second) + 11*time.Second) }

func TestR8_TwoClustersEraseNothingJustAfterTheLinkReturns(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ids := []client.BackupID{s.Save("east", "records"), s.Save("west", "ward")}
		halves, admins := replaceEachOther(t, s, true)
		for _, admin := range admins {
			for _, id := range ids {
				awaitFailedRound()
				nodetest.Join(halves[0], halves[1])
				_, err := admin.Erase(t.Context(), id)
				require.ErrorContains(t, err, "second cluster")
				nodetest.Split(halves[0], halves[1])
			}
		}

		// Addresses that swallow all traffic, as those of a destroyed site may, cost an erasure little.
		time.Sleep(time.Minute)
		began := time.Now()
		_, err := admins[0].Erase(t.Context(), ids[0])
		require.NoError(t, err)
		require.Less(t, time.Since(began), 3*time.Second)
	})
}

func TestKnownBug_F24_WithoutTheTiebreakerASecondClusterThatIsSlowToAnswerIsMissedJustAfterTheLinkReturns(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		halves, admins := replaceEachOther(t, s, true)
		for _, m := range halves[1] {
			m.Process.Ailing.Store(&nodetest.Ailment{Delay: 700 * time.Millisecond}) // a handshake and a call take twice that
		}
		awaitFailedRound()
		nodetest.Join(halves[0], halves[1])
		_, err := admins[0].Erase(t.Context(), id)
		knowntest.Expect(t, err != nil, "nothing is erased while a second cluster answers")
	})
}

func TestR8_TwoSitesThatHaveReplacedEachOtherSaySoAndEraseNothing(t *testing.T) {
	t.Parallel()
	for name, wholeSite := range map[string]bool{"sites": true, "cells": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				id := s.Save("east", "records")
				halves, admins := replaceEachOther(t, s, wholeSite)
				nodetest.Join(halves[0], halves[1])
				time.Sleep(40 * time.Second)
				for _, admin := range admins {
					status, err := admin.Status(t.Context())
					require.NoError(t, err)
					require.False(t, status.Healthy)
					require.Contains(t, strings.Join(status.Advice.Steps, "\n"), "Two clusters")
					_, err = admin.Erase(t.Context(), id)
					require.ErrorContains(t, err, "second cluster", "the other would go on restoring it")
					_, err = admin.Backup(t.Context(), nodetest.Rota(), client.BackupOptions{Source: "ward"})
					require.NoError(t, err)
				}

				// One silent node of the other cluster makes the first check after a restart last.
				resume := sync.OnceFunc(halves[1][0].Process.Mute())
				defer resume()
				s.Halt(halves[0])
				s.Boot(halves[0])
				for began := time.Now(); time.Since(began) < nodetest.SettleTime; time.Sleep(50 * time.Millisecond) {
					_, err := admins[0].Erase(t.Context(), id)
					require.ErrorIs(t, err, client.Unavailable, "just after a restart")
				}
				resume()

				s.Halt(halves[1][:config.MinCellNodes])
				time.Sleep(70 * time.Second)
				_, refusal := admins[0].Erase(t.Context(), id)
				require.ErrorContains(t, refusal, "second cluster", "its new site still serves")

				s.Halt(halves[1][config.MinCellNodes:])
				require.NoError(t, admins[0].WaitHealthy(t.Context(), 10*time.Minute))
				_, err := admins[0].Erase(t.Context(), id)
				require.NoError(t, err)
			})
		})
	}
}

func TestR8_NodesWithoutALeaderStillTellOfWhatTheirSiteTookAlone(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, admin := s.Site(0), s.Site(1), s.Client("west")
		nodetest.Split(east, west)
		time.Sleep(nodetest.SettleTime)
		_, err := s.Client("east").Backup(t.Context(), nodetest.Rota(), client.BackupOptions{Source: "ward", Park: true})
		require.ErrorContains(t, err, "is parked")
		s.Halt(east[3:])
		time.Sleep(nodetest.SettleTime)
		change := replacing(s, 0)
		require.ErrorContains(t, admin.ConfirmLost(t.Context(), change), "parked backups")

		s.Halt(east[:3])
		s.BootAndSettle(east[:3])
		nodetest.Join(east[:3], west)
		time.Sleep(nodetest.SettleTime)
		require.ErrorContains(t, admin.ConfirmLost(t.Context(), change), "parked backups", "after a restart")
		_, err = admin.Reshape(t.Context(), change)
		require.ErrorContains(t, err, "parked backups", "the survivor asks them too")

		change.AcceptLoss = true
		require.NoError(t, admin.ConfirmLost(t.Context(), change))
		s.ReshapeBy(admin, change)
	})
}

// sidesOf parts the machines by site, or crosswise: each cell 0 with the other site's other cells.
func sidesOf(s *nodetest.Steered, crosswise bool) (sides [vault.Sites][]*nodetest.Machine) {
	for _, m := range s.Machines {
		side := m.Config.Self().SiteID()
		if crosswise && m.Config.Self().Cell != 0 {
			side = side.Other()
		}
		sides[side] = append(sides[side], m)
	}
	return sides
}

// The other cells would later merge the two maps, and leave a pair of cells that had acknowledged backups.
func TestR8_InACutOnlyOneSiteCanReplaceTheOthersCellZero(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		sides := sidesOf(s, false)
		nodetest.Split(sides[0], sides[1])
		time.Sleep(nodetest.SettleTime)
		var refusals []error
		for at, name := range nodetest.SiteNames {
			change := s.WithNodes(&client.Reshaping{Lost: true, WithoutTiebreaker: true}, vault.Site(at).Other(), 0, config.MinCellNodes)
			if _, err := s.ClientAmong(name, sides[at]).Reshape(t.Context(), change); err != nil {
				refusals = append(refusals, err)
			}
		}
		require.Len(t, refusals, 1)
		require.ErrorContains(t, refusals[0], "may only be cut off")
	})
}

func TestR8_CellsThatAreLostCrosswiseCanBeReplaced(t *testing.T) {
	t.Parallel()
	for at, name := range nodetest.SiteNames {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 2, func(_ *testing.T, s *nodetest.Steered) {
				s.Halt(sidesOf(s, true)[at])
				time.Sleep(nodetest.SettleTime)
				s.Reshape(s.WithNodes(&client.Reshaping{Lost: true}, vault.Site(at), 0, config.MinCellNodes))
			})
		})
	}
}

func TestR8_AFewSecondsOfSilenceDoNotMakeASiteLost(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(nodetest.SettleTime)
		admin := s.ClientOn("west", lossyUntil{&s.Network, time.Now().Add(6 * time.Second)})
		require.ErrorContains(t, admin.ConfirmLost(t.Context(), replacing(s, 0)), "is working")
	})
}

// lossyUntil is a network on which no dial gets through before a time.
type lossyUntil struct {
	wire.Network
	end time.Time
}

func (n lossyUntil) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !pace.Sleep(ctx, time.Until(n.end)) {
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, address)
}
