package limits_test

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// officeLine carries 2 Mbit/s. Its buffer has a kilobyte or less for each machine of a crowd.
func officeLine() *link {
	return &link{bytesPerSecond: 250_000, buffer: 50 * time.Millisecond, mostSegments: 64}
}

func requireLittleWaste(t *testing.T, line *link, needed int) {
	t.Logf("the link carried %d KiB for %d", line.carriedBytes()>>10, needed>>10)
	require.GreaterOrEqual(t, 100*needed, 85*line.carriedBytes(), "85% of what the link carries is useful")
}

func backUpFromAnOffice(t *testing.T, machines, size int) {
	withCluster(t, func(t *testing.T, c *nodetest.Cluster) {
		up := officeLine()
		office := crowd{linked{Network: &c.Network, up: up}, machines, up.timeFor(machines*size) * 3 / 2}
		require.NoError(t, office.backUp(c, size))
		requireLittleWaste(t, up, machines*size)
		for listing, err := range c.Client("").List(t.Context(), "pc1") {
			require.NoError(t, err)
			var got bytes.Buffer
			require.NoError(t, c.Client("west").WriteFile(t.Context(), &got, listing.ID, "data", client.ReadOptions{}))
			require.True(t, bytes.Equal(nodetest.NoiseBytes(1, size), got.Bytes()), "the pieces make up the file")
		}
	})
}

func TestLI2_ACrowdBehindAFullUplinkSendsItsDataOnce(t *testing.T) { backUpFromAnOffice(t, 24, 2<<20) }

// Each of these would fit in one Save, which cannot be divided, and would outlast its ticket.
func TestLI2_ACrowdOfSmallBackupsBehindAFullUplinkSendsItsDataOnce(t *testing.T) {
	backUpFromAnOffice(t, 48, 900<<10)
}

func restoreInAnOffice(t *testing.T, machines, size int) {
	withCluster(t, func(t *testing.T, c *nodetest.Cluster) {
		saved, err := c.Client("east").Backup(t.Context(), nodetest.Noise(1, size), client.BackupOptions{Source: "pc"})
		require.NoError(t, err)
		down, want := officeLine(), nodetest.NoiseBytes(1, size)
		office := crowd{linked{Network: &c.Network, down: down}, machines, 2 * down.timeFor(machines*size)}
		require.NoError(t, office.run(c, func(ctx context.Context, machine *client.Client, _ int) error {
			var got bytes.Buffer
			err := machine.WriteFile(ctx, &got, saved.ID, "data", client.ReadOptions{})
			if err == nil && !bytes.Equal(want, got.Bytes()) {
				return errors.New("other bytes were restored")
			}
			return err
		}))
		requireLittleWaste(t, down, machines*size)
	})
}

func TestLI3_AFullLinkOnlySlowsRestores(t *testing.T) { restoreInAnOffice(t, 12, 4<<20) }

// These begin by asking the holders for pieces, over a connection to each.
func TestLI3_AFullLinkOnlySlowsLargeRestores(t *testing.T) { restoreInAnOffice(t, 3, 16<<20) }
