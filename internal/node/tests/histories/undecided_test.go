package histories_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR16_UndecidedErasuresOnAbandonedDisksMakeUpForNoErasureThatIsNamed(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, erased := t.Context(), s.Save("east", "notes")
		before := s.CopyDisks(s.Machines)
		for range 3 {
			_, err := s.Client("").Erase(ctx, s.Save("east", "other"))
			require.NoError(t, err)
		}
		undecided := []client.BackupID{s.Save("east", "one"), s.Save("east", "two")}
		s.Steer(func(h *nodetest.HeldCall) error {
			sent, _ := h.Request.(*catalog.Command)
			if slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil }) {
				return vault.Errorf(vault.Unknown, "the link is cut")
			}
			return h.Send()
		})
		var all sync.WaitGroup
		for _, id := range undecided {
			east := s.Client("east")
			all.Go(func() {
				_, err := east.Erase(ctx, id)
				assert.ErrorIs(t, err, client.Unknown)
			})
		}
		all.Wait()
		s.Halt(s.Machines)
		s.Steer(nil)
		later := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
		for i, m := range s.Machines {
			later.Images[m], m.Disk = m.Disk.CrashClone(vfs.CrashCloneCfg{}), before[i]
		}
		s.Boot(s.Machines)
		s.Healthy()
		_, err := s.Client("").Erase(ctx, erased)
		require.NoError(t, err)

		s.Halt(s.Machines)
		later.PutBack(s.Site(0))
		for _, m := range s.Site(1) {
			m.Disk = later.Images[m]
		}
		s.Boot(s.Machines)
		time.Sleep(3 * nodetest.SettleTime)
		for _, site := range nodetest.SiteNames {
			require.ErrorIs(t, s.ReadAt(site, erased), client.Unavailable, site)
		}
	})
}
