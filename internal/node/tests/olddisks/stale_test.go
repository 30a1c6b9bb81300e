package olddisks_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// someClients returns enough clients that some will start at each site.
func someClients(s *nodetest.Steered) (all []*client.Client) {
	for range 12 {
		all = append(all, s.Client(""))
	}
	return all
}

func TestR16_AClientTakesTheCurrentSitesAnswer(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, monday := t.Context(), s.Save("east", "wal")
		var tuesday, other client.BackupID
		nodetest.RestartCutOff(s, func() {
			tuesday, other = s.Save("east", "wal"), s.Save("east", "other")
			_, err := s.Client("").HoldSources(ctx, "wal", "court", "an order")
			require.NoError(t, err)
		})
		stream := nodetest.Collect(t, s.Client("west").Backups(ctx, client.ListOptions{Details: true}))[0].Details.Top
		questions := []func(*client.Client) (right bool, _ error){
			func(c *client.Client) (bool, error) {
				id, err := c.Resolve(ctx, client.Latest, "wal")
				return id == tuesday, err
			},
			func(c *client.Client) (bool, error) {
				id, err := c.Resolve(ctx, other.String()[:8], "")
				return id == other, err
			},
			func(c *client.Client) (bool, error) {
				newest, err := c.Newest(ctx, client.NewestOptions{Source: "other", Stream: stream})
				return err == nil && newest.ID == other, err
			},
			func(c *client.Client) (bool, error) {
				holds, err := c.SourceHolds(ctx)
				return len(holds) == 1, err
			},
		}
		for i, ask := range questions {
			for _, c := range someClients(s) {
				right, err := ask(c)
				require.NoError(t, err, i)
				require.True(t, right, i)
			}
			_, err := ask(s.Client("east"))
			require.ErrorIs(t, err, client.Unavailable, i)
		}
		require.NoError(t, s.ReadAt("east", monday))

		s.Halt(s.Site(1)[3:]) // the rest have no leader, and still know more
		time.Sleep(nodetest.SettleTime)
		_, err := questions[0](s.Client(""))
		require.ErrorIs(t, err, client.Unavailable)

		s.Halt(s.Site(1)[:3])
		_, err = questions[2](s.Client(""))
		require.ErrorIs(t, err, client.NotFound)
		require.ErrorContains(t, err, "the other site was not heard")
	})
}

func TestR16_ASiteThatHasForgottenALockDoesNotListItsBackupAsUnlocked(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, locked, untouched := t.Context(), s.Save("east", "records"), s.Save("east", "other")
		nodetest.RestartCutOff(s, func() {
			_, err := s.Client("").Lock(ctx, locked, client.Span{Years: 7})
			require.NoError(t, err)
		})
		for _, c := range someClients(s) {
			listing, err := c.Describe(ctx, locked)
			require.NoError(t, err)
			require.NotZero(t, listing.LockedUntil)
		}
		_, err := s.Client("east").Describe(ctx, locked)
		require.ErrorIs(t, err, client.Unavailable)
		_, err = s.Client("east").Describe(ctx, untouched)
		require.NoError(t, err)
	})
}

func TestR16_ASiteThatHasForgottenACaseDoesNotDenyIt(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		saved, err := s.Client("").Backup(ctx, nodetest.Text("patient"), client.BackupOptions{Source: "records"})
		require.NoError(t, err)
		nodetest.RestartCutOff(s, func() {
			_, err := s.Client("").OpenCase(ctx, "R1", []string{"patient"}, []string{"records"}, time.Time{})
			require.NoError(t, err)
		})
		questions := []func(*client.Client) (right bool, _ error){
			func(c *client.Client) (bool, error) {
				found, err := c.Case(ctx, "R1")
				return found != nil, err
			},
			func(c *client.Client) (bool, error) {
				for found, err := range c.Cases(ctx) {
					return found != nil, err
				}
				return false, nil
			},
			func(c *client.Client) (bool, error) {
				references, err := c.OpenCasesIn(ctx, saved.ID)
				return len(references) == 1, err
			},
		}
		for i, ask := range questions {
			for _, c := range someClients(s) {
				right, err := ask(c)
				require.NoError(t, err, i)
				require.True(t, right, i)
			}
			_, err := ask(s.Client("east"))
			require.ErrorIs(t, err, client.Unavailable, i)
		}
		for _, c := range append(someClients(s), s.Client("east")) {
			_, err := c.Case(ctx, "never opened")
			require.ErrorIs(t, err, client.NotFound)
		}
	})
}

func TestR16_AStragglerOfALostTwinStopsNoListing(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "records")
		straggler, rest := s.Site(1)[7:], slices.Concat(s.Site(0), s.Site(1)[:7])
		nodetest.Split(straggler, rest)
		time.Sleep(nodetest.SettleTime)
		newest := s.Save("east", "records")
		s.Halt(rest)
		s.BootAndSettle(s.Site(0))
		for _, c := range append(someClients(s), s.Client("east")) {
			id, err := c.Resolve(t.Context(), client.Latest, "records")
			require.NoError(t, err)
			require.Equal(t, newest, id)
		}
	})
}
