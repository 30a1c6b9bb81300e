package olddisks_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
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

func TestKnownBug_L33_ALostOpeningReturnsInPlaceOfAnAcknowledgedCase(t *testing.T) {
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
		knowntest.Expect(t, !closed, "no case closes while a backup holds its paths")
	})
}

func TestKnownBug_L33_ALostClosingReturnsAndEndsACaseThatHasFilesAgain(t *testing.T) {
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
		knowntest.Expect(t, now.Closed.IsZero(), "a case whose closing was last refused stays open")
	})
}

func TestKnownBug_L34_TheTrailGainsAReleaseThatNeverActed(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
		require.NoError(t, err)
		strayMap(s, func(c *client.Client) error {
			_, err := c.ReleaseSources(ctx, "records", "court", "a mistake")
			return err
		}, func() {
			time.Sleep(nodetest.SettleTime) // until the lost version is used up: see the test of L30 below
			require.Zero(t, s.Recorded("west", "release"))
		})
		requireCourtsHold(s, id)
		var last *client.AuditEvent
		for last, err = range s.Client("west").Audit(ctx) {
			require.NoError(t, err)
		}
		knowntest.Expect(t, last.Action != "release" || last.Refused != "", "the trail does not end with the release of a hold that stands")
	})
}

// East serves before it has asked for the lost version. Here that one call is lost, and without that it is a race.
func TestKnownBug_L30_ALostReleaseActsIfItsDisksReturnBeforeItsVersionIsUsedUp(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
		require.NoError(t, err)
		strayChange(s, func(h *nodetest.HeldCall) error {
			if asked, ok := h.Request.(*settings.FetchRequest); ok && asked.Have == math.MaxUint64 {
				return vault.Unavailable
			}
			return h.Send()
		}, logsAMap, func(c *client.Client) error {
			_, err := c.ReleaseSources(ctx, "records", "court", "a mistake")
			return err
		}, func() { requireCourtsHold(s, id) })
		holds, err := s.Client("east").SourceHolds(ctx)
		require.NoError(t, err)
		knowntest.Expect(t, len(holds) == 1, "a release that both sites have shown as undone does not act later")
	})
}

// partHistories has both sites go back to images of whole machines and serve. Then west gets its own disks again.
func partHistories(s *nodetest.Steered, before, meanwhile func()) {
	west, old := s.Site(1), s.CopyDisks(s.Machines)
	before()
	time.Sleep(10 * time.Second)
	own := s.CopyDisks(west)
	s.PutBack(s.Machines, old)
	s.Boot(s.Machines)
	s.Healthy()
	meanwhile()
	s.PutBack(west, own)
	s.Boot(west)
	time.Sleep(3 * time.Minute) // east's leader reads its twin's records every two
	s.Healthy()
}

func TestKnownBug_D42_AReturningMapLiftsAnAcknowledgedHold(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "records")
		partHistories(s, func() {
			require.NoError(t, s.Client("").SetQuota(ctx, client.Quota{Sources: "*", Bytes: 1 << 30}))
		}, func() {
			_, err := s.Client("").HoldSources(ctx, "records", "court", "an order")
			require.NoError(t, err)
			requireCourtsHold(s, id)
		})
		_, err := s.Client("").Erase(ctx, id)
		knowntest.Expect(t, err != nil, "a legal hold blocks erasure until it is released")
	})
}

func TestKnownBug_D42_ARunningSiteNeverLearnsOfAReturningCase(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		partHistories(s, func() {
			_, err := openCase(s, s.Client(""), "chart")
			require.NoError(t, err)
		}, func() {})
		_, err := s.Client("west").Case(t.Context(), "DSR")
		require.NoError(t, err)
		_, err = s.Client("east").Case(t.Context(), "DSR")
		knowntest.Expect(t, err == nil, "both sites have an acknowledged case")
	})
}
