//go:build unix

package storage_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The node is well before and after, and fails only the reads of its shards.
func TestKE5_ACheckNamesANodeWhoseShardsItDidNotRead(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		for range 12 {
			s.Save("east", "server")
		}
		leftOut := func() []string {
			checks, err := s.Client("east").Check(t.Context(), true)
			require.NoError(t, err)
			require.NoError(t, checks[0].Err)
			return checks[0].NodesLeftOut
		}
		require.Empty(t, leftOut())

		var (
			once   sync.Once
			silent vault.NodeID
		)
		s.Steer(func(h *nodetest.HeldCall) error {
			if strings.HasSuffix(h.Method, ".get") && h.FromSite(0) && h.Node != h.From.Config.ID {
				if once.Do(func() { silent = h.Node }); h.Node == silent {
					return vault.Errorf(vault.Unavailable, "it is frozen")
				}
			}
			return h.Send()
		})
		named := leftOut()
		require.Equal(t, []string{s.Machines[silent-1].Config.Self().Name}, named)
	})
}

func TestKE5_CleanupAndCheckNameANodeThatIsDown(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		_, err := s.Client("").Erase(t.Context(), s.Save("east", "server"))
		require.NoError(t, err)
		s.Halt(s.Site(1)[7:])
		time.Sleep(nodetest.SettleTime)
		done, err := s.Client("").CleanUp(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{"west-7"}, done.NodesLeftOut)
		checks, err := s.Client("west").Check(t.Context(), false)
		require.NoError(t, err)
		require.Equal(t, []string{"west-7"}, checks[0].NodesLeftOut)

		s.Boot(s.Site(1)[7:])
		s.Healthy()
		done, err = s.Client("").CleanUp(t.Context())
		require.NoError(t, err)
		require.Empty(t, done.NodesLeftOut)
	})
}

// Only status finds the node down. So the replies name nobody, like those of 0.8.0.
func TestTN1_BelowLevel5CleanupAndCheckNameWhatStatusShowsAsDown(t *testing.T) {
	t.Parallel()
	unfinished := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.ProofLevel - 1) }
	nodetest.WithSteeredMap(t, 1, unfinished, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "server")
		silent := s.Site(1)[7].Config.ID
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "status.node" && h.Node == silent {
				return vault.Errorf(vault.Unavailable, "it is frozen")
			}
			return h.Send()
		})
		done, err := s.Client("east").CleanUp(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{"west-7"}, done.NodesLeftOut)
		checks, err := s.Client("").Check(t.Context(), false)
		require.NoError(t, err)
		require.Empty(t, checks[0].NodesLeftOut)
		require.Equal(t, []string{"west-7"}, checks[1].NodesLeftOut)

		s.Steer(nil)
		done, err = s.Client("east").CleanUp(t.Context())
		require.NoError(t, err)
		require.Empty(t, done.NodesLeftOut)
	})
}
