package limits_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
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
