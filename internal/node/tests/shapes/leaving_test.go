//go:build unix

package shapes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestBackupsGoOnUntilSuccessorsStart(t *testing.T) {
	for _, replaced := range []int{3, 8} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				before, old, change := s.SaveVictim("before").ID, slices.Clone(s.Site(0)[:replaced]), new(client.Reshaping)
				for _, m := range old {
					change.Drain = append(change.Drain, uint32(m.Config.ID))
				}
				west := slices.Clone(s.Site(1))
				successors := s.Reshape(s.WithNodes(change, 0, 0, replaced))
				time.Sleep(time.Minute)
				result, err := s.Client("").Backup(t.Context(), nodetest.Noise(99, 1<<20), client.BackupOptions{Source: "meanwhile"})
				require.NoError(t, err)
				status, err := s.Client("").Status(t.Context())
				require.NoError(t, err)
				require.Equal(t, 2, status.Sites[0].FailuresTolerated, "the leaving nodes can still be read")

				s.BootAndSettle(successors)
				s.Healthy()
				now, err := s.Client("").Reshape(t.Context(), change)
				require.NoError(t, err)
				require.False(t, slices.ContainsFunc(now.Nodes, (*site.Node).GetLeaving))
				s.Halt(slices.Concat(old, west, successors[:2]))
				time.Sleep(nodetest.SettleTime)
				s.RestoresVictim("east", before)
				nodetest.Restores(t, s.Client("east"), result.ID, nodetest.NoiseBytes(99, 1<<20))
			})
		})
	}
}
