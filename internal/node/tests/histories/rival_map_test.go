package histories_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// strayMap has east log a change to the map that west never gets, and then run on empty disks until its own return.
func strayMap(s *nodetest.Steered, change func(*client.Client) error, meanwhile func()) {
	strayChange(s, nil, logsAMap, change, meanwhile)
}

func logsAMap(h *nodetest.HeldCall) bool {
	sent, ok := h.Request.(*settings.Command)
	return ok && sent.Base != 0
}

// strayChange is strayMap for any change. The link fails at the call that logs it, and afterwards steers those that follow.
func strayChange(s *nodetest.Steered, afterwards func(*nodetest.HeldCall) error, logs func(*nodetest.HeldCall) bool, change func(*client.Client) error, meanwhile func()) {
	east := s.Site(0)
	s.Steer(func(h *nodetest.HeldCall) error {
		if logs(h) {
			nodetest.Split(east, s.Site(1))
		}
		return h.Send()
	})
	require.ErrorIs(s.T, change(s.Client("east")), client.Unknown)
	s.Steer(afterwards)
	s.Halt(east)
	var own []*disktest.Disk
	for _, m := range east {
		own, m.Disk = append(own, m.Disk), disktest.New()
	}
	s.Boot(east)
	nodetest.Join(east, s.Site(1))
	s.Healthy()
	meanwhile()
	s.PutBack(east, own)
	s.BootAndSettle(east)
	s.Healthy()
}

// requireCourtsHold demands that both sites have that hold on a backup's source, and no other.
func requireCourtsHold(s *nodetest.Steered, id client.BackupID) {
	for _, name := range nodetest.SiteNames {
		holds, err := s.Client(name).SourceHolds(s.T.Context())
		require.NoError(s.T, err)
		require.Len(s.T, holds, 1, name)
		require.Equal(s.T, "court", holds[0].Name, name)
		listing, err := s.Client(name).Describe(s.T.Context(), id)
		require.NoError(s.T, err)
		require.Len(s.T, listing.Holds, 1, name)
	}
}

func TestR16_DisksThatReturnWithAnotherMapOfOneVersionUndoNoHold(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		s.Save("east", "other")
		strayMap(s, func(c *client.Client) error {
			_, err := c.HoldSources(ctx, "other", "first", "never finished")
			return err
		}, func() {
			_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
			require.NoError(t, err)
		})
		requireCourtsHold(s, id)
	})
}

func TestR18_AReleaseThatWasLostWithItsDisksDoesNotReturnWithThem(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
		require.NoError(t, err)
		strayMap(s, func(c *client.Client) error {
			_, err := c.ReleaseSources(ctx, "records", "court", "a mistake")
			return err
		}, func() {
			time.Sleep(nodetest.SettleTime)
			requireCourtsHold(s, id)
		})
		requireCourtsHold(s, id)
	})
}

func TestR16_ASiteThatHasCaughtUpListsASourcesHoldFromItsFirstAnswer(t *testing.T) {
	for _, empty := range []bool{false, true} {
		nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
			id, east := c.Save("east", c.Source), c.Site(0)
			disks := imagesOf(east)
			if empty {
				disks = emptyDisks(len(east))
			}
			_, err := c.Admin.HoldSources(t.Context(), c.Source, "court", "an order")
			require.NoError(t, err)
			c.PutBack(east, disks)
			c.Boot(east)
			at := c.Client("east")
			c.Await("east lists the backup", func() bool {
				brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
				defer cancel()
				listing, err := at.Describe(brief, id)
				require.True(t, err != nil || len(listing.Holds) == 1, "east lists the backup without its hold")
				return err == nil
			})
		})
	}
}
