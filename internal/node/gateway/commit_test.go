package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/node/door"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

var owner = &vault.Identity{Name: "a", Roles: vault.RoleSource, Source: "a"}

// lagging is a replica that, once frozen, shows nothing newer until a Barrier.
type lagging struct {
	rsm.Log
	frozen atomic.Pointer[rsm.Reader]
}

func (l *lagging) freeze() {
	state, _ := l.Snapshot()
	l.frozen.Store(&state)
}

func (l *lagging) View(read func(rsm.Reader)) {
	if state := l.frozen.Load(); state != nil {
		read(*state)
		return
	}
	l.Log.View(read)
}

func (l *lagging) Barrier(context.Context) error {
	l.frozen.Store(nil)
	return nil
}

// allReadable confirms every ref.
type allReadable struct{ commit.Claims }

func (allReadable) Confirm(refset.Set, time.Duration) func(context.Context) (refset.Set, error) {
	return func(context.Context) (refset.Set, error) { return nil, nil }
}

// withUpload runs test with two gateways of one cell, which store no chunks, and a commit whose root is not granted.
func withUpload(t *testing.T, test func(t *testing.T, first, second *Gateway, request *api.CommitRequest, root vault.Ref)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		net := testnet.New(ctx, 1, vault.LeastWriters, map[rsm.Machine]rsm.Apply{rsm.Catalog: catalog.Apply})
		var gateways []*Gateway
		for _, node := range net.Nodes {
			config := Config{Peers: node, Server: node, Door: door.New(), Log: &lagging{Log: node.Log}, Logger: slog.New(slog.DiscardHandler)}
			config.MapVersion, config.Clock, config.Claims = node.Map().GetVersion, new(clock.Wall), allReadable{}
			var err error
			config.Keys, err = keys.New(keys.Config{Peers: node, Server: node, Log: node.Log, FS: vfs.NewMem(), Dir: "/keys", Logger: config.Logger})
			require.NoError(t, err)
			config.Twin, err = twin.New(twin.Config{
				Peers: node, Server: node, Log: config.Log, Clock: new(clock.Wall), Logger: config.Logger, Credential: &pki.Credential{Key: pki.NewKey()},
			})
			require.NoError(t, err)
			config.Quotas, err = quota.New(quota.Config{Peers: node, Server: node, Log: config.Log, Limits: func() rsm.Reader { return new(rsm.Mem) }})
			require.NoError(t, err)
			g, err := New(config)
			require.NoError(t, err)
			gateways = append(gateways, g)
		}
		begun, err := gateways[1].begin(ctx, owner, &api.BeginRequest{Source: "a"})
		require.NoError(t, err)
		time.Sleep(time.Second)
		root := vault.Pointer{Ref: vault.Ref{Pack: vault.NewPackID(0, 1, 1)}, Size: 1}
		test(t, gateways[1], gateways[2], &api.CommitRequest{Upload: begun.Upload, Manifest: &api.Manifest{Root: root.Append(nil)}, Ticket: begun.Ticket}, root.Ref)
		cancel()
		time.Sleep(time.Minute) // simulated time stops with the test, and batches may be waiting
	})
}

func TestR4_AnUngrantedRefIsDenied(t *testing.T) {
	withUpload(t, func(t *testing.T, g, _ *Gateway, request *api.CommitRequest, _ vault.Ref) {
		_, err := g.commit(t.Context(), owner, request)
		require.Equal(t, vault.Denied, vault.KindOf(err))
	})
}

func TestR12_AGatewayThatLacksTheLastCheckpointAsksForAnotherTry(t *testing.T) {
	withUpload(t, func(t *testing.T, behind, current *Gateway, request *api.CommitRequest, root vault.Ref) {
		behind.Log.(*lagging).freeze()
		grant := current.grants.Issue(vault.BackupID(request.Upload), refset.Of(root), vault.Cycles{})
		_, err := current.renew(t.Context(), owner, &api.RenewRequest{Upload: request.Upload, Checkpoint: true, Grants: [][]byte{grant}})
		require.NoError(t, err)
		_, err = behind.commit(t.Context(), owner, request)
		require.Equal(t, vault.Busy, vault.KindOf(err))
	})
}

// commitUnheard commits an upload through a gateway, as a try whose answer is lost does.
func commitUnheard(t *testing.T, g *Gateway, request *api.CommitRequest, root vault.Ref) {
	u, err := g.upload(t.Context(), owner, request.Upload)
	require.NoError(t, err)
	wraps, err := g.Keys.Write(u.id, new(keys.NewKey())).Wait(t.Context())
	require.NoError(t, err)
	record := twin.Commit{Refs: refset.Of(root), Wraps: wraps, Files: 1, Waived: catalog.AnyName | catalog.NoQuota}
	command, err := g.Twin.ToCommit(t.Context(), u.Upload, record)
	require.NoError(t, err)
	require.NoError(t, g.Twin.LogCommits(t.Context(), []*catalog.Command{command})[0])
	_, err = g.Twin.Committed(t.Context(), u.id)
	require.NoError(t, err)
}

func TestR5_AGatewayThatLacksTheCommitDoesNotDenyIt(t *testing.T) {
	withUpload(t, func(t *testing.T, first, behind *Gateway, request *api.CommitRequest, root vault.Ref) {
		behind.Log.(*lagging).freeze()
		commitUnheard(t, first, request, root)
		reply, err := behind.commit(t.Context(), owner, request)
		require.NoError(t, err)
		require.Equal(t, request.Upload, reply.Backup.Id)
	})
}

func TestR5_AGatewayThatLacksTheAbortStillSaysThatTheUploadEnded(t *testing.T) {
	withUpload(t, func(t *testing.T, behind, current *Gateway, request *api.CommitRequest, _ vault.Ref) {
		behind.Log.(*lagging).freeze()
		_, err := current.abort(t.Context(), owner, &api.AbortRequest{Upload: request.Upload})
		require.NoError(t, err)
		_, err = behind.commit(t.Context(), owner, request)
		require.Equal(t, vault.NotFound, vault.KindOf(err))
	})
}

func TestR15_AGatewayThatLacksTheCommitLetsTheBackupBeRead(t *testing.T) {
	withUpload(t, func(t *testing.T, first, behind *Gateway, request *api.CommitRequest, root vault.Ref) {
		behind.Log.(*lagging).freeze()
		commitUnheard(t, first, request, root)
		allowed, _, err := behind.readRights(t.Context(), owner, &api.ReadRequest{Backup: request.Upload})
		require.NoError(t, err)
		require.True(t, allowed.Has(root))
	})
}
