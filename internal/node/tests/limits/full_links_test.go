package limits_test

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withCluster runs a test on a healthy cluster whose chunks are large, since small ones would only cost time here.
func withCluster(t *testing.T, test func(*testing.T, *nodetest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{ChunkSize: 64 << 10, UploadTimeout: 5 * time.Minute})
		defer c.Close()
		require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
		test(t, c)
	})
}

// crowd has machines work at once, each with a client of its own. It stops them all at the first failure, or when the
// time is up.
type crowd struct {
	network  wire.Network
	machines int
	limit    time.Duration
}

func (w crowd) run(c *nodetest.Cluster, work func(context.Context, *client.Client, int) error) error {
	ctx, cancel := context.WithTimeout(c.T.Context(), w.limit)
	defer cancel()
	all, ctx := errgroup.WithContext(ctx)
	for i := range w.machines {
		machine := c.ClientOn("east", w.network)
		all.Go(func() error {
			defer machine.Close()
			return work(ctx, machine, i)
		})
	}
	return all.Wait()
}

func (w crowd) backUp(c *nodetest.Cluster, size int) error {
	return w.run(c, func(ctx context.Context, machine *client.Client, i int) error {
		options := client.BackupOptions{Source: fmt.Sprint("pc", i)}
		_, err := machine.Backup(ctx, nodetest.Noise(uint64(i), size), options)
		return err
	})
}

// officeLine carries 2 Mbit/s. Its buffer has a kilobyte or less for each machine of a crowd.
func officeLine() *link {
	return &link{bytesPerSecond: 250_000, buffer: 50 * time.Millisecond, mostSegments: 64}
}

func TestKnownBug_LI2_ACrowdBehindAFullUplinkSendsItsDataAgainAndAgain(t *testing.T) {
	const machines, size = 24, 2 << 20
	withCluster(t, func(t *testing.T, c *nodetest.Cluster) {
		up := officeLine()
		err := crowd{linked{Network: &c.Network, up: up}, machines, up.timeFor(machines*size) * 3 / 2}.backUp(c, size)
		knowntest.Expect(t, err == nil, fmt.Sprintf(
			"backups end within 1.5 times what the link needs; it carried %d MiB for %d: %v",
			up.carriedBytes()>>20, machines*size>>20, err))
	})
}

func TestKnownBug_LI3_RestoresThroughAFullLinkFail(t *testing.T) {
	const machines, size = 12, 4 << 20
	withCluster(t, func(t *testing.T, c *nodetest.Cluster) {
		saved, err := c.Client("east").Backup(t.Context(), nodetest.Noise(1, size), client.BackupOptions{Source: "pc"})
		require.NoError(t, err)
		down := officeLine()
		office := crowd{linked{Network: &c.Network, down: down}, machines, 2 * down.timeFor(machines*size)}
		err = office.run(c, func(ctx context.Context, machine *client.Client, _ int) error {
			return machine.WriteFile(ctx, io.Discard, saved.ID, "data", client.ReadOptions{})
		})
		knowntest.Expect(t, err == nil, fmt.Sprint("a full link only slows restores: ", err))
	})
}
