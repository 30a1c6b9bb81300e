//go:build unix

package shapes_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func awaitProblem(s *nodetest.Steered, text string) {
	admin := s.Client("")
	s.Await(text, func() bool {
		time.Sleep(time.Second)
		status, err := admin.Status(s.T.Context())
		return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), text)
	})
}

// heldBackAtWest returns a backup that both sites erased on images from before its lock, after which west got its own disks again.
func heldBackAtWest(s *nodetest.Steered) client.BackupID {
	ctx, west, admin, id := s.T.Context(), s.Site(1), s.Client(""), s.Save("east", "records")
	before := s.CopyDisks(s.Machines)
	_, err := admin.Lock(ctx, id, client.Span{Years: 7})
	require.NoError(s.T, err)
	locked := s.CopyDisks(west)
	s.PutBack(s.Machines, before)
	s.Boot(s.Machines)
	s.Healthy()
	_, err = admin.Erase(ctx, id)
	require.NoError(s.T, err)
	s.PutBack(west, locked)
	s.Boot(west)
	awaitProblem(s, "see lockvault reinstate")
	return id
}

func TestR13_ASiteIsNotReplacedWhileItHoldsABackupBack(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, west, id := t.Context(), s.Site(0), s.Site(1), heldBackAtWest(s)
		time.Sleep(time.Minute) // for west to say so in its trail, and east to copy that
		s.Halt(s.Machines)
		s.BootAndSettle(east)
		for _, wholeSite := range []bool{true, false} {
			_, err := s.Client("east").Reshape(ctx, s.WithNodes(&client.Reshaping{Lost: true, WholeSite: wholeSite}, 1, 0, config.MinCellNodes))
			require.ErrorContains(t, err, "has the key of backup "+id.String())
		}

		s.BootAndSettle(west)
		require.NoError(t, s.Client("").Reinstate(ctx, id, "images"))
		s.Healthy()
		s.Halt(west)
		time.Sleep(nodetest.SettleTime)
		s.Reshape(s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 1, 0, config.MinCellNodes))
		require.NoError(t, s.ReadAt("east", id))
	})
}

func TestR13_AKeyThatIsHeldBackMovesOffNodesThatLeave(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		west, id := slices.Clone(s.Site(1)), heldBackAtWest(s)
		for i := range west[:5] {
			s.Halt(west[i : i+1])
			s.BootAndSettle(s.Reshape(s.WithNodes(&client.Reshaping{Drain: []uint32{uint32(west[i].Config.ID)}}, 1, 0, 1)))
			time.Sleep(time.Minute)
		}
		s.Await("the stopped nodes have left", func() bool {
			status, err := s.Client("").Status(t.Context())
			return err == nil && len(status.Sites[1].NodesDown) == 0
		})
		require.NoError(t, s.Client("").Reinstate(t.Context(), id, "images"))
		s.Healthy()
		require.NoError(t, s.ReadAt("east", id))
	})
}
