package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// East's own disks record an expiry that west's copy of the trail lacks. Old disks then get the event from west's
// record of the decision, and west copies theirs. When the own disks return, each side has the one event.
func TestAChangeThatTwoSetsOfDisksHaveRecordedCountsOnce(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, kept := t.Context(), s.Site(0), s.Save("east", "kept")
		old := s.CopyDisks(east)
		s.Steer(holdBackTheTrail)
		require.NoError(t, s.ReadAt("east", kept)) // so that the expiry gets another number than on the old disks
		_, err := s.Client("east").Backup(ctx, nodetest.Text("chart"), client.BackupOptions{Source: "ward", Keep: client.Span{Duration: time.Second}})
		require.NoError(t, err)
		s.Await("east has recorded the expiry", func() bool { return s.Recorded("east", "expire") == 1 })
		earlier, err := s.Client("east").VerifyAudit(ctx, nil)
		require.NoError(t, err)

		s.Halt(east)
		s.Steer(nil)
		own := make([]*disktest.Disk, len(east))
		for i, m := range east {
			own[i], m.Disk = m.Disk, old[i]
		}
		s.Boot(east)
		s.Healthy()
		s.Await("west has copied the old disks' entry", func() bool { return s.Recorded("west", "expire") == 1 })
		s.PutBack(east, own)
		s.Boot(east)
		s.Healthy()
		time.Sleep(nodetest.SettleTime)

		for _, name := range nodetest.SiteNames {
			require.Equal(t, 1, s.Recorded(name, "expire"))
			require.Equal(t, 1, s.Recorded(name, "trail-repeat"))
		}
		_, err = s.Client("").VerifyAudit(ctx, earlier)
		require.NoError(t, err, "a check from before the move still holds")
	})
}
