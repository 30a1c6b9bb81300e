//go:build unix

package shapes_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestABackupAndARestoreOutlastEveryNodeThatTheyBeganWith(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		const size = 1 << 20
		data, admin, reader, writer := nodetest.NoiseBytes(1, size), s.Client(""), s.Client(""), s.Client("")
		saved, err := admin.Backup(t.Context(), nodetest.Noise(1, size), client.BackupOptions{Source: "earlier"})
		require.NoError(t, err)
		restored, out := io.Pipe()
		defer restored.Close()
		go func() { out.CloseWithError(reader.WriteFile(t.Context(), out, saved.ID, "data", client.ReadOptions{})) }()
		in, feed := io.Pipe()
		defer feed.Close()
		ended := make(chan error, 1)
		go func() {
			_, err := writer.Backup(t.Context(), client.Stream("data", in), client.BackupOptions{Source: "long"})
			in.CloseWithError(err)
			ended <- err
		}()
		_, err = feed.Write(nodetest.NoiseBytes(2, size))
		require.NoError(t, err)

		old, change := slices.Clone(s.Machines), new(client.Reshaping)
		for _, m := range old {
			change.Drain = append(change.Drain, uint32(m.Config.ID))
		}
		added := s.Reshape(s.WithNodes(s.WithNodes(change, 0, 0, config.MinCellNodes), 1, 0, config.MinCellNodes))
		time.Sleep(30 * time.Second) // their configs are being installed
		s.BootAndSettle(added)
		admin = s.Client("")
		s.Await("the old nodes have left", func() bool {
			time.Sleep(time.Second)
			m, err := admin.Shape(t.Context())
			return err == nil && !slices.ContainsFunc(m.Nodes, (*site.Node).GetLeaving)
		})
		s.Halt(old)

		_, err = feed.Write(data)
		require.NoError(t, err)
		require.NoError(t, feed.Close())
		require.NoError(t, <-ended)
		got, err := io.ReadAll(restored)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
	})
}
