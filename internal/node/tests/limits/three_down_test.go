package limits_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// haltThreeBehindAThinLink leaves most wide packs unreadable at east, since each lies on ten of the twelve nodes.
// They come from the twin so slowly that a commit outwaits them only because it sees them come.
func haltThreeBehindAThinLink(s *nodetest.Steered) {
	s.Steer(func(call *nodetest.HeldCall) error {
		if call.Method == "repair.revive" {
			time.Sleep(site.ElectionPatience * 2 / 3)
		}
		return call.Send()
	})
	s.Halt(s.Site(nodetest.East)[3:6])
}

func TestLI6_UnchangedFilesAreNotStoredAgainWhileThreeOfTwelveNodesAreDown(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		night := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{FileBytes: 5 << 20}}
		for range 8 {
			night.Folder.Files++
			night.MustBackUp("server")
		}
		haltThreeBehindAThinLink(s)
		saved := night.MustBackUp("server")
		require.Less(t, saved.NewBytes, uint64(100<<10))

		s.Halt(s.Site(nodetest.West))
		require.NoError(t, s.ReadAt("east", saved.ID), "east can read it alone")
	})
}

func TestKnownBug_LI6_AStreamIsStoredAgainWhileThreeOfTwelveNodesAreDown(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		dump := func() (*client.BackupResult, error) {
			return s.Client("west").Backup(t.Context(), nodetest.Noise(1, 64<<20), client.BackupOptions{Source: "db"})
		}
		_, err := dump()
		require.NoError(t, err)
		haltThreeBehindAThinLink(s)
		var again uint64
		if saved, err := dump(); err == nil { // a refusal stores nothing twice
			again = saved.NewBytes
		}
		knowntest.Expect(t, again < 100<<10, fmt.Sprintf("nothing is stored again; %d KiB were", again>>10))
	})
}
