//go:build unix

package casework_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func cuttable(o nodetest.Office) (*client.Client, *nodetest.Line) {
	l := nodetest.NewLine(o)
	return o.Cluster.ClientOn(nodetest.SiteNames[0], l), l
}

// slowWard starts a small backup, which waits for its source until resume is called.
func slowWard(o nodetest.Office, from *client.Client) (resume func(), saved <-chan error) {
	source, done := &nodetest.Ward{Files: []string{"chart", "rota"}, Resume: make(chan struct{})}, make(chan error, 1)
	go func() {
		_, err := from.Backup(o.Ctx, client.FromFS(source), client.BackupOptions{Source: "ward"})
		done <- err
	}()
	synctest.Wait()
	return func() { close(source.Resume) }, done
}

func requireNoUploads(o nodetest.Office) {
	time.Sleep(time.Second)
	status, err := o.Status(o.Ctx)
	require.NoError(o, err)
	require.Zero(o, status.Sites[0].OpenUploads+status.Sites[1].OpenUploads)
}

func TestAClosingWaitsForASmallBackupWhoseSourceIsSlow(t *testing.T) {
	for path, want := range map[string]error{"letter": nil, "rota": client.Failed} {
		for _, lead := range []time.Duration{0, time.Second, 1100 * time.Millisecond, time.Minute} {
			nodetest.InOffice(t, func(o nodetest.Office) {
				open := o.Opened("DSR", path)
				resume, saved := slowWard(o, o.Client)
				time.Sleep(lead)
				time.AfterFunc(30*time.Second, resume)
				require.ErrorIs(o, o.CloseCase(o.Ctx, open), want)
				require.NoError(o, <-saved)
				require.Equal(o, []string{"rota"}, nodetest.Found(o, "rota", "ward"))
				requireNoUploads(o)
			})
		}
	}
}

func TestAClosingWaitsForASmallBackupWhoseNodeIsSlow(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		o := nodetest.Office{T: t, Client: s.Client("west"), Cluster: s.Cluster, Ctx: t.Context()}
		open, well := o.Opened("DSR", "letter"), make(chan struct{})
		status, err := o.Status(o.Ctx)
		require.NoError(t, err)
		// Each client picks its entry node. Without its leader, a cell would take no upload either.
		var own *client.Client
		var entry *nodetest.Machine
		for entry == nil || entry.Config.Self().Name == status.Sites[0].Leaders[0] {
			network := &watchedNetwork{Network: &s.Network}
			own = s.ClientOn("east", network)
			_, err := own.Backup(o.Ctx, nodetest.Rota(), client.BackupOptions{Source: "other"})
			require.NoError(t, err)
			entry = s.Machines[slices.IndexFunc(s.Machines, func(m *nodetest.Machine) bool { return m.Config.Self().Address == *network.last.Load() })]
		}
		resume, saved := slowWard(o, own)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.From == entry && h.Method != "cell.Exchange" {
				return h.Until(well)
			}
			return h.Send()
		})
		time.AfterFunc(4*time.Second, func() { close(well) })
		ahead := make(chan error) // the next group waits for this one's pack
		go func() {
			_, err := own.Backup(o.Ctx, client.FromFS(nodetest.Archive{Files: 1, FileBytes: 100}), client.BackupOptions{Source: "ahead"})
			ahead <- err
		}()
		time.Sleep(100 * time.Millisecond)
		resume()
		require.NoError(o, o.CloseCase(o.Ctx, open))
		require.NoError(o, <-ahead)
		require.NoError(o, <-saved)
		<-well
		requireNoUploads(o)
	})
}

func TestASlowSmallBackupLeavesNoUpload(t *testing.T) {
	for _, took := range []time.Duration{time.Second, time.Second + time.Millisecond, 5 * time.Second, 5*time.Second + time.Millisecond, time.Minute} {
		nodetest.InOffice(t, func(o nodetest.Office) {
			resume, saved := slowWard(o, o.Client)
			time.Sleep(took)
			resume()
			require.NoError(o, <-saved)
			requireNoUploads(o)
		})
	}
}

func TestASlowSmallBackupOpensAnUploadOnlyOnceItIsVerySlowIfNoCaseIsClosing(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		o.Opened("DSR", "letter")
		resume, saved := slowWard(o, o.Client)
		for _, want := range []bool{false, true} {
			time.Sleep(4 * time.Second)
			status, err := o.Status(o.Ctx)
			require.NoError(o, err)
			require.Equal(o, want, status.Sites[0].OpenUploads+status.Sites[1].OpenUploads > 0)
		}
		resume()
		require.NoError(o, <-saved)
	})
}

// Nothing can tell the closing of it, and afterwards the case's paths are gone.
func TestKnownBug_L36_AClosingFailsASmallBackupThatNoNodeHearsFromMeanwhile(t *testing.T) {
	var err error
	nodetest.InOffice(t, func(o nodetest.Office) {
		open := o.Opened("DSR", "letter")
		own, line := cuttable(o)
		resume, saved := slowWard(o, own)
		line.Cut()
		require.NoError(o, o.CloseCase(o.Ctx, open))
		line.Mend()
		resume()
		err = <-saved
	})
	knowntest.Expect(t, err == nil, "a backup does not fail because it is slow")
}
