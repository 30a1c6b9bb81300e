package shapes_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/tiebreaker"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// claimAndCrash does what a command does that dies just after its claim.
func claimAndCrash(s *nodetest.Steered, survivor string) {
	held := s.Secrets.Map.Settings.Tiebreaker
	_, err := tiebreaker.In(held.Folder, s.Secrets.Map).Claim(held.Turn, survivor)
	require.NoError(s.T, err)
}

// reshapeByHand sends a change as it is, like a client that knows of no tiebreaker, to a node of the surviving cell 0.
func reshapeByHand(s *nodetest.Steered, m *site.Map, change *client.Reshaping) error {
	admin, err := s.Secrets.Client(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
	require.NoError(s.T, err)
	pool := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: admin.ClientTLS(), Identify: pki.Identify})
	defer pool.Close()
	survivor := m.Members(change.Add[0].SiteID().Other(), 0)[0]
	node := pool.At(survivor.Address, survivor.NodeID())
	change.Ticket, err = api.GetTicket.Call(s.T.Context(), node, &api.TicketRequest{Request: make([]byte, api.RequestIDBytes), Site: &survivor.Site})
	require.NoError(s.T, err)
	_, err = api.Reshape.Call(s.T.Context(), node, change)
	return err
}

func requireOneCluster(s *nodetest.Steered) {
	require.NoError(s.T, s.Client("").WaitHealthy(s.T.Context(), 10*time.Minute))
	_, err := s.Client("").CheckTiebreaker(s.T.Context(), client.TiebreakerOptions{})
	require.NoError(s.T, err)
}

func TestF24_InACutOnlyOneSiteCanReplaceTheOther(t *testing.T) {
	t.Parallel()
	for at, name := range nodetest.SiteNames {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				id, sides, winner := s.Save("east", "records"), sidesOf(s, false), vault.Site(at)
				nodetest.Split(sides[0], sides[1])
				time.Sleep(nodetest.SettleTime)
				loser, late := s.ClientAmong(nodetest.SiteNames[winner.Other()], sides[winner.Other()]), replacing(s, winner)
				added := s.ReshapeBy(s.ClientAmong(name, sides[at]), replacing(s, winner.Other()))
				late.AcceptLoss = true
				_, err := loser.Reshape(t.Context(), late)
				require.ErrorContains(t, err, "another turn")
				s.Boot(added)
				nodetest.Split(slices.Concat(sides[at], added), sides[winner.Other()])
				requireOneCluster(s)

				// The old addresses swallow all traffic, and no erasure waits for them.
				time.Sleep(time.Minute) // a site that has just started waits for the leases of earlier restores
				began := time.Now()
				_, err = s.Client("").Erase(t.Context(), id)
				require.NoError(t, err)
				require.Less(t, time.Since(began), time.Second)
			})
		})
	}
}

// afterOneCellZeroWasReplacedCrosswise runs a test once the cut has ended, with a config from the side that was refused.
func afterOneCellZeroWasReplacedCrosswise(t *testing.T, try func(s *nodetest.Steered, first *site.Map, change *client.Reshaping, admin *client.Client)) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		sides, first := sidesOf(s, true), s.Secrets.Map
		nodetest.Split(sides[0], sides[1])
		time.Sleep(nodetest.SettleTime)
		late, admin := s.WithNodes(&client.Reshaping{Lost: true}, 0, 0, config.MinCellNodes), s.ClientAmong("west", sides[1])
		unused := s.Client("")
		added := s.ReshapeBy(s.ClientAmong("east", sides[0]), s.WithNodes(&client.Reshaping{Lost: true}, 1, 0, config.MinCellNodes))
		s.Boot(added)
		sides[0] = append(sides[0], added...)
		nodetest.Split(sides[0], sides[1])
		time.Sleep(time.Minute)
		kept := &rival{s: s, m: s.Secrets.Map}
		kept.save(s.ClientAmong("east", sides[0]), "east")

		try(s, first, late, admin)
		for i := range 8 {
			source := fmt.Sprint("west", i)
			if done, err := admin.Backup(t.Context(), nodetest.Text(source), client.BackupOptions{Source: source}); err == nil {
				kept.saved = append(kept.saved, done.ID)
			}
		}

		nodetest.Join(sides[0], sides[1])
		requireOneCluster(s)
		require.True(t, kept.hasCellOne())
		_, err := s.Client("").GC(t.Context())
		require.NoError(t, err)
		kept.requireRestores()
		for _, id := range kept.saved {
			_, err := unused.Describe(t.Context(), id)
			require.NoError(t, err, "a config from before the cut finds every backup")
		}
	})
}

func TestF268_InACrosswiseCutOnlyOneCellZeroIsReplaced(t *testing.T) {
	t.Parallel()
	afterOneCellZeroWasReplacedCrosswise(t, func(s *nodetest.Steered, _ *site.Map, change *client.Reshaping, admin *client.Client) {
		_, err := admin.Reshape(s.T.Context(), change)
		require.ErrorContains(s.T, err, "another turn")
	})
}

func TestF370_AnOldClientCannotMakeASecondCluster(t *testing.T) {
	t.Parallel()
	afterOneCellZeroWasReplacedCrosswise(t, func(s *nodetest.Steered, first *site.Map, change *client.Reshaping, _ *client.Client) {
		require.ErrorContains(s.T, reshapeByHand(s, first, change), "claimed no turn")
		change.Claim = &api.TurnClaim{Turn: "another", Next: "next"}
		require.ErrorContains(s.T, reshapeByHand(s, first, change), "another turn")
	})
}

func TestR8_AReplacementIsRepeatedAfterACrashThatFollowedItsClaim(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Halt(s.Site(0))
		time.Sleep(nodetest.SettleTime)
		claimAndCrash(s, "west")
		change := replacing(s, 0)
		added := s.Reshape(change)
		_, err := s.Client("").Reshape(t.Context(), change)
		require.NoError(t, err, "and once more after it took effect")
		s.Boot(added)
		requireOneCluster(s)
	})
}

func TestR8_AnAbandonedReplacementDoesNotBlockTheOtherSiteForEver(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		admin, folder := s.Client(""), s.Secrets.Map.Settings.Tiebreaker.Folder
		_, err := admin.Reshape(t.Context(), replacing(s, 0))
		require.ErrorContains(t, err, "is working")
		requireOneCluster(s)

		claimAndCrash(s, "west")
		_, err = admin.CheckTiebreaker(t.Context(), client.TiebreakerOptions{})
		require.ErrorContains(t, err, "tiebreaker set")
		west := slices.Clone(s.Site(1))
		s.Halt(west)
		time.Sleep(nodetest.SettleTime)
		_, err = admin.SetTiebreaker(t.Context(), folder, client.TiebreakerOptions{})
		require.ErrorIs(t, err, client.Unavailable, "one site cannot end the other's claim")
		_, err = admin.Reshape(t.Context(), replacing(s, 1))
		require.ErrorContains(t, err, `through "west"`)

		s.Boot(west)
		s.Healthy()
		_, err = admin.SetTiebreaker(t.Context(), folder, client.TiebreakerOptions{})
		require.NoError(t, err)
		s.Halt(west)
		time.Sleep(nodetest.SettleTime)
		s.ReshapeBy(admin, replacing(s, 1))
	})
}

func TestR8_ASiteOnImagesFromBeforeAMoveCannotClaimInEitherFolder(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		moved := t.TempDir()
		nodetest.RestartCutOff(s, func() {
			_, err := s.Client("").SetTiebreaker(t.Context(), moved, client.TiebreakerOptions{})
			require.NoError(t, err)
		})
		for _, folder := range []string{"", moved} {
			_, err := s.ClientAmong("east", s.Site(0)).ReshapeWith(t.Context(), replacing(s, 1), client.TiebreakerOptions{Folder: folder})
			require.ErrorContains(t, err, "another turn")
		}
	})
}

func TestR8_OnlyAReplacementNeedsTheTiebreakerAndDoingWithoutIsAudited(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, share := s.Save("east", "records"), s.Secrets.Map.Settings.Tiebreaker.Folder
		require.NoError(t, os.RemoveAll(share))
		require.NoError(t, os.Mkdir(share, 0o700))
		s.Halt(s.Site(0))
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, s.ReadAt("west", id))
		_, err := s.Client("west").Backup(t.Context(), nodetest.Rota(), client.BackupOptions{Source: "ward", Park: true})
		require.ErrorContains(t, err, "is parked")

		change := replacing(s, 0)
		_, err = s.Client("").Reshape(t.Context(), change)
		require.ErrorContains(t, err, "may not be mounted")
		change.WithoutTiebreaker = true
		s.Boot(s.Reshape(change))
		s.Healthy()
		s.RequireAudited("without-tiebreaker", "replaced site east")
		require.True(t, warnsOfNoTiebreaker(t.Context(), s))
	})
}

func warnsOfNoTiebreaker(ctx context.Context, s *nodetest.Steered) bool {
	status, err := s.Client("").Status(ctx)
	require.NoError(s.T, err)
	return strings.Contains(strings.Join(status.Warnings, "\n"), "no tiebreaker")
}

func TestR8_AnUpgradedClusterNeedsATiebreakerAndCanBeGivenOne(t *testing.T) {
	t.Parallel()
	older := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, older, func(t *testing.T, s *nodetest.Steered) {
		admin, share := s.Client(""), t.TempDir()
		require.False(t, warnsOfNoTiebreaker(t.Context(), s))
		_, err := admin.SetTiebreaker(t.Context(), share, client.TiebreakerOptions{})
		require.ErrorContains(t, err, "upgrade finish")
		_, err = admin.FinishUpgrade(t.Context())
		require.NoError(t, err)
		require.True(t, warnsOfNoTiebreaker(t.Context(), s))
		_, err = admin.Reshape(t.Context(), replacing(s, 0))
		require.ErrorContains(t, err, "--without-tiebreaker")

		_, err = admin.SetTiebreaker(t.Context(), share, client.TiebreakerOptions{})
		require.NoError(t, err)
		s.RequireAudited("tiebreaker", "set to")
		s.Halt(s.Site(0))
		time.Sleep(nodetest.SettleTime)
		s.Boot(s.ReshapeBy(admin, replacing(s, 0)))
		requireOneCluster(s)
		require.False(t, warnsOfNoTiebreaker(t.Context(), s))
	})
}
