package marks_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// A mark that named the earlier commit would let disks from between the two pass.
func TestR16_ANodeThatHasJustStartedNamesTheLastCommit(t *testing.T) {
	t.Parallel()
	markCommits := wire.NewMethod[rebuild.Page, rebuild.Nothing]("rebuild.mark-commits", vault.RoleNode, wire.NeedsLeader)
	showMark := wire.NewMethod[rebuild.Nothing, rebuild.Marks]("rebuild.mark", vault.RoleNode, wire.AnyStage)
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, earlier, last := s.Site(0), s.Save("east", "earlier"), s.Save("west", "last")
		require.NoError(t, protections["lock"](s, earlier)) // which files its refs anew
		for _, m := range east {
			m.Process.Stop() // so that it does not apply the commits again
			require.NoError(t, <-m.Process.Ended)
		}
		s.LoseStateFolders(east)
		s.BootAndSettle(east)
		_, err := markCommits.Call(t.Context(), s.Local(east[0]), &rebuild.Page{Items: slices.Concat(earlier[:], last[:])})
		require.NoError(t, err)
		time.Sleep(time.Second)
		marks, err := showMark.Call(t.Context(), s.Local(east[0]), new(rebuild.Nothing))
		require.NoError(t, err)
		require.Len(t, marks.Milestones, 1)
		require.Equal(t, last[:], marks.Milestones[0].Backup)
	})
}
