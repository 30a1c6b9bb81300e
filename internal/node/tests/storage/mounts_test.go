package storage_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR17_ABackupThatGetsNoParentStillLearnsTheMounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		user, err := c.Secrets.Client(vault.Identity{Name: "laptop", Roles: vault.RoleSource, Source: "laptop"})
		require.NoError(t, err)
		pool := wire.NewPool(wire.PoolConfig{Network: &c.Network, TLS: user.Trust.ClientTLS(user.Credential), Identify: pki.Identify})
		defer pool.Close()
		east := pool.At(c.Machines[0].Config.Self().Address, c.Machines[0].Config.ID)
		codec, builder := chunk.NewCodec(user.DedupSecret), tree.NewBuilder(nil)
		require.NoError(t, builder.Add(&tree.Entry{Kind: tree.Dir}))
		plain, err := builder.Finish()
		require.NoError(t, err)
		root, mounts := vault.Pointer{Key: codec.Key(plain), Size: uint32(len(plain))}, []*api.Mount{{Point: []byte("/srv"), Identity: 7}}
		begun, err := api.Begin.Call(t.Context(), east, &api.BeginRequest{Source: "laptop"})
		require.NoError(t, err)
		_, err = api.Commit.Call(t.Context(), east, &api.CommitRequest{
			Upload: begun.Upload, Ticket: begun.Ticket, SealedRoot: codec.Seal(nil, &root.Key, plain),
			Manifest: &api.Manifest{Root: root.Append(nil), Paths: [][]byte{[]byte("/")}, Coverage: &api.Coverage{Mounts: mounts}},
		})
		require.NoError(t, err)

		falsify(c, 0, 0, everyShard...)
		falsify(c, 1, 0, everyShard...)
		require.Equal(t, [vault.Sites]int{1, 1}, c.Damaged(true))
		// Hello goes by the node's own replica, which is sure to have the mark only once Begin has been through the log.
		for _, open := range []wire.Method[api.BeginRequest, api.BeginReply]{api.Begin, api.Hello} {
			reply, err := open.Call(t.Context(), east, &api.BeginRequest{Source: "laptop"})
			require.NoError(t, err)
			require.Empty(t, reply.Parent, open.Name)
			require.Equal(t, &api.Manifest{Coverage: &api.Coverage{Mounts: mounts}}, reply.ParentManifest, open.Name)
		}
	})
}
