package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

// restartCutOff starts east on images of whole machines, which no mark can show to be old, out of west's reach.
func (s *steered) restartCutOff(since func()) {
	east := s.site(0)
	images := s.images(east)
	s.healthy()
	since()
	s.putBack(east, images)
	s.prepare(east)
	split(east, s.site(1))
	s.run(east)
	time.Sleep(20 * time.Second)
}

// someClients returns enough clients that some will start at each site.
func (s *steered) someClients() (all []*client.Client) {
	for range 12 {
		all = append(all, s.client(""))
	}
	return all
}

func TestR16_AClientTakesTheCurrentSitesAnswer(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		ctx, monday := t.Context(), s.save("east", "wal")
		var tuesday, other client.BackupID
		s.restartCutOff(func() {
			tuesday, other = s.save("east", "wal"), s.save("east", "other")
			_, err := s.client("").HoldSources(ctx, "wal", "court", "an order")
			require.NoError(t, err)
		})
		stream := collect(t, s.client("west").Backups(ctx, client.ListOptions{Details: true}))[0].Details.Top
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
			for _, c := range s.someClients() {
				right, err := ask(c)
				require.NoError(t, err, i)
				require.True(t, right, i)
			}
			_, err := ask(s.client("east"))
			require.ErrorIs(t, err, client.Unavailable, i)
		}
		require.NoError(t, s.readAt("east", monday))

		s.halt(s.site(1)[3:]) // the rest have no leader, and still know more
		time.Sleep(settleTime)
		_, err := questions[0](s.client(""))
		require.ErrorIs(t, err, client.Unavailable)

		s.halt(s.site(1)[:3])
		_, err = questions[2](s.client(""))
		require.ErrorIs(t, err, client.NotFound)
		require.ErrorContains(t, err, "the other site was not heard")
	})
}

func TestR16_ASiteThatHasForgottenALockDoesNotListItsBackupAsUnlocked(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		ctx, locked, untouched := t.Context(), s.save("east", "records"), s.save("east", "other")
		s.restartCutOff(func() {
			_, err := s.client("").Lock(ctx, locked, client.Span{Years: 7})
			require.NoError(t, err)
		})
		for _, c := range s.someClients() {
			listing, err := c.Describe(ctx, locked)
			require.NoError(t, err)
			require.NotZero(t, listing.LockedUntil)
		}
		_, err := s.client("east").Describe(ctx, locked)
		require.ErrorIs(t, err, client.Unavailable)
		_, err = s.client("east").Describe(ctx, untouched)
		require.NoError(t, err)
	})
}
