package wire_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestARequestIsChargedForWhatItDecodesTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, new(testnet.Memory))
		c.clientBytes = 16 << 20
		s := c.serve("a", 1)
		api.Commit.Handle(s, func(context.Context, *vault.Identity, *api.CommitRequest) (*api.CommitReply, error) {
			<-s.release
			return &api.CommitReply{}, nil
		})
		to := c.pool(source).At(s.address, 1)
		commit := func(mounts int) error {
			coverage := &api.Coverage{Mounts: slices.Repeat([]*api.Mount{{}}, mounts)}
			_, err := api.Commit.Call(t.Context(), to, &api.CommitRequest{Manifest: &api.Manifest{Coverage: coverage}})
			return err
		}
		first := make(chan error)
		go func() { first <- commit(100_000) }() // 200 KB
		synctest.Wait()
		time.AfterFunc(time.Minute, func() { close(s.release) })
		require.ErrorIs(t, commit(1), vault.Busy)
		require.NoError(t, <-first)
		require.NoError(t, commit(1))
		require.ErrorIs(t, commit(200_000), vault.Invalid)
	})
}
