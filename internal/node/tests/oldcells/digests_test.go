package oldcells_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR16_AStartReadsTheTwinsListsOnlyWhereTheDigestsDiffer(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east := t.Context(), s.Site(0)
		held, erased := s.Save("east", "held"), s.Save("west", "erased")
		s.Save("west", "plain")
		_, err := s.Client("").Erase(ctx, erased)
		require.NoError(t, err)
		s.Await("the sites are at rest, and have their sums", func() bool {
			atRest := true
			for _, m := range s.Machines {
				s.View(m, func(r rsm.Reader) {
					digests, summed := catalog.SummaryDigests(r)
					atRest = atRest && summed && len(digests.Unsettled) == 0 && len(catalog.Unfinished(r)) == 0 && packdir.Tallied(r)
				})
			}
			return atRest
		})
		var summaries, packs atomic.Int32
		s.Steer(func(h *nodetest.HeldCall) error {
			if count := map[string]*atomic.Int32{"rebuild.summaries": &summaries, "rebuild.packs": &packs}[h.Method]; count != nil && h.FromSite(0) {
				count.Add(1)
			}
			return h.Send()
		})
		s.Halt(east)
		s.BootAndSettle(east)
		require.Zero(t, summaries.Load()+packs.Load())

		// A hold changes no count, and its record stays where it was.
		rollBack := s.Snapshot(east)
		_, err = s.Client("").Hold(ctx, held, "case", "a lawsuit")
		require.NoError(t, err)
		rollBack()
		s.BootAndSettle(east)
		require.NotZero(t, summaries.Load())
		s.ViewCurrent(east[0], func(r rsm.Reader) { require.Len(t, catalog.GetBackup(r, held).Holds, 1) })
	})
}
