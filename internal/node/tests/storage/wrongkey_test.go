package storage_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// saveWithWrongKey commits, as a faulty client might, one file that gives its parent's last chunk a wrong key.
func saveWithWrongKey(c *nodetest.Cluster, source string, parent client.BackupID) client.BackupID {
	t, ctx := c.T, c.T.Context()
	cfg, err := c.Secrets.Client(vault.Identity{Name: "faulty", Roles: vault.AnyUser, Source: vault.AnySource})
	require.NoError(t, err)
	pool := wire.NewPool(wire.PoolConfig{Network: &c.Network, TLS: cfg.ClientTLS(), Identify: pki.Identify})
	defer pool.Close()
	nodes, err := remote.New(pool, cfg.Map, client.NoCache{}, nodetest.SiteNames[0])
	require.NoError(t, err)
	codec := chunk.NewCodec(cfg.DedupSecret)

	var last tree.Extent
	opened, err := snapshot.Open(ctx, snapshot.Config{Cluster: nodes, Codec: codec, Cache: client.NoCache{}}, parent)
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, opened.Walk("data", func(e *tree.Entry) error {
		for last, err = range opened.Extents(ctx, e.Content) {
			require.NoError(t, err)
		}
		return nil
	}))
	last.Key[0]++

	builder := tree.NewBuilder(nil)
	require.NoError(t, builder.Add(&tree.Entry{Kind: tree.Dir}))
	require.NoError(t, builder.Add(&tree.Entry{Path: "data", Kind: tree.File, Size: last.Length, Content: tree.Content{Extents: []tree.Extent{last}}}))
	plain, err := builder.Finish()
	require.NoError(t, err)
	root := vault.Pointer{Key: codec.Key(plain), Size: uint32(len(plain))}
	begun, err := api.Begin.Call(ctx, nodes.Anywhere(0), &api.BeginRequest{Source: source})
	require.NoError(t, err)
	_, err = api.Commit.Call(ctx, nodes.Anywhere(0), &api.CommitRequest{
		Upload: begun.Upload, Ticket: begun.Ticket, Manifest: &api.Manifest{Root: root.Append(nil)}, SealedRoot: codec.Seal(nil, &root.Key, plain),
	})
	require.NoError(t, err)
	return client.BackupID(begun.Upload)
}

// The check mostly meets the wrong key first if the sound backup is long, and last if it is short.
func TestAWrongKeyInOneTreeDamagesThatBackupAlone(t *testing.T) {
	wrongKeyBeside(t, 4<<20)
	wrongKeyBeside(t, 9<<10)
}

func wrongKeyBeside(t *testing.T, soundBytes int) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		sound, err := c.Client("").Backup(t.Context(), nodetest.Noise(1, soundBytes), client.BackupOptions{Source: "first"})
		require.NoError(t, err)
		faulty := saveWithWrongKey(c, "first", sound.ID)
		checks, err := c.Client("").Check(t.Context(), true)
		require.NoError(t, err)
		for _, check := range checks {
			require.NoError(t, check.Err)
			require.Len(t, check.Damage, 1)
			require.Equal(t, faulty, check.Damage[0].ID)
			require.Equal(t, []string{"data"}, check.Damage[0].Paths)
		}
	})
}
