//go:build unix

package storage

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// rawUpload speaks the upload protocol by hand, as a client with a bug would.
type rawUpload struct {
	t     testing.TB
	route remote.Route
	codec *chunk.Codec
	id    []byte
}

func beginRaw(c *e2e.Cluster, source string) *rawUpload {
	return beginRawWith(c, &api.BeginRequest{Source: source})
}

func beginRawWith(c *e2e.Cluster, request *api.BeginRequest) *rawUpload {
	source := request.Source
	cfg, err := c.Handle().Secrets.Client(vault.Identity{Name: source, Roles: vault.RoleSource, Source: source})
	require.NoError(c.T, err)
	pool := wire.NewPool(wire.PoolConfig{TLS: cfg.ClientTLS(), Identify: pki.Identify})
	c.T.Cleanup(pool.Close)
	nodes, err := remote.New(pool, cfg.Map, cache.None{}, "east")
	require.NoError(c.T, err)
	u := &rawUpload{t: c.T, route: nodes.Anywhere(0), codec: chunk.NewCodec(cfg.DedupSecret)}
	begun, err := api.Begin.Call(c.T.Context(), u.route, request)
	require.NoError(c.T, err)
	u.id = begun.Upload
	return u
}

// ticket returns a fresh one for the upload's commit (R18).
func (u *rawUpload) ticket() *api.Ticket {
	ticket, err := api.GetTicket.Call(u.t.Context(), u.route, &api.TicketRequest{Request: u.id})
	require.NoError(u.t, err)
	return ticket
}

// putAs sends content under the key of claimed.
func (u *rawUpload) putAs(claimed, content []byte) (*api.PutReply, error) {
	key := u.codec.Key(claimed)
	sealed := u.codec.Seal(nil, &key, content)
	return api.Put.Call(u.t.Context(), u.route, &api.PutRequest{
		Upload: u.id, Keys: key[:], Lengths: []uint32{uint32(len(sealed))}, Sealed: sealed,
	})
}

func (u *rawUpload) put(content []byte) (_ vault.Pointer, grant []byte) {
	reply, err := u.putAs(content, content)
	require.NoError(u.t, err)
	ref, err := vault.ParseRef(reply.Refs)
	require.NoError(u.t, err)
	return vault.Pointer{Ref: ref, Key: u.codec.Key(content), Size: uint32(len(content))}, reply.Grant
}

// treeOf returns the root of a tree of one file, named "file", that is made of the chunks.
func treeOf(t testing.TB, chunks ...vault.Pointer) []byte {
	file := tree.Entry{Path: "file", Kind: tree.File, Mode: 0o644}
	for _, p := range chunks {
		file.Content.Extents = append(file.Content.Extents, tree.Extent{Pointer: p, Length: int64(p.Size)})
		file.Size += int64(p.Size)
	}
	builder := tree.NewBuilder(nil)
	require.NoError(t, builder.Add(&tree.Entry{Kind: tree.Dir, Mode: 0o755}))
	require.NoError(t, builder.Add(&file))
	plain, err := builder.Finish()
	require.NoError(t, err)
	return plain
}

// save sends a small backup of a source, with content as its one new chunk under the key of claimed.
func (u *rawUpload) save(source string, parent, claimed, content []byte, inherited ...vault.Pointer) error {
	key := u.codec.Key(claimed)
	sealed := u.codec.Seal(nil, &key, content)
	_, err := api.Save.Call(u.t.Context(), u.route, &api.SaveRequest{
		Begin: &api.BeginRequest{Source: source}, Parent: parent, Manifest: &api.Manifest{}, Ticket: u.ticket(),
		Chunks: &api.PutRequest{Keys: key[:], Lengths: []uint32{uint32(len(sealed))}, Sealed: sealed},
		Tree:   treeOf(u.t, append(inherited, vault.Pointer{Ref: tree.DraftRef(0), Key: key, Size: uint32(len(content))})...),
	})
	return err
}

func (u *rawUpload) commit(grants [][]byte, chunks ...vault.Pointer) error {
	plain := treeOf(u.t, chunks...)
	root := vault.Pointer{Key: u.codec.Key(plain), Size: uint32(len(plain))}
	_, err := api.Commit.Call(u.t.Context(), u.route, &api.CommitRequest{
		Upload: u.id, Grants: grants, Ticket: u.ticket(),
		Manifest: &api.Manifest{Root: root.Append(nil)}, SealedRoot: u.codec.Seal(nil, &root.Key, plain),
	})
	return err
}

func (u *rawUpload) name() string { return vault.BackupID(u.id).String() }

func (u *rawUpload) abort() {
	_, err := api.Abort.Call(u.t.Context(), u.route, &api.AbortRequest{Upload: u.id})
	require.NoError(u.t, err)
}

func TestAFaultyClientLosesNoDataAndGainsNone(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--chunk-size", "1KiB")
	secret, own := e2e.RandomBytes(41, 900), e2e.RandomBytes(42, 900)
	victim := beginRaw(c, "victim")
	theirs, theirGrant := victim.put(secret)
	require.NoError(t, victim.commit([][]byte{theirGrant}, theirs))

	t.Run("R1_a chunk that does not match its key is not stored", func(t *testing.T) {
		c, wanted := c.In(t), e2e.RandomBytes(43, 200)
		u := beginRaw(c, "faulty")
		defer u.abort()
		_, err := u.putAs(wanted, own)
		require.ErrorIs(t, err, vault.Failed)
		require.ErrorIs(t, u.save("faulty", nil, wanted, own), vault.Failed)
		folder := t.TempDir()
		e2e.WriteFile(t, filepath.Join(folder, "wanted"), wanted)
		c.Restores(c.Backup(folder, "honest").ID, folder)
	})
	t.Run("R4_a guessed ref cannot be committed or read", func(t *testing.T) {
		u := beginRaw(c.In(t), "faulty")
		defer u.abort()
		require.ErrorIs(t, u.commit(nil, theirs), vault.Denied)
		require.ErrorIs(t, u.commit([][]byte{theirGrant}, theirs), vault.Denied, "a grant is for one upload")
		require.ErrorIs(t, u.save("faulty", nil, own, own, theirs), vault.Denied)
		require.ErrorIs(t, u.save("faulty", victim.id, own, own, theirs), vault.Stale, "a parent is the same source's")
		require.ErrorIs(t, u.save("victim", victim.id, own, own, theirs), vault.Denied)
		for _, under := range [][]byte{u.id, victim.id} {
			_, err := api.Read.Call(t.Context(), u.route, &api.ReadRequest{Backup: under, Refs: theirs.Ref.Append(nil)})
			require.ErrorIs(t, err, vault.Denied)
		}
		_, err := api.Open.Call(t.Context(), u.route, &api.OpenRequest{Backup: victim.id})
		require.ErrorIs(t, err, vault.Denied)
		require.Empty(t, c.In(t).List("--source", "faulty"))
	})
	t.Run("R4_a draft is completed, and gains its upload no ref", func(t *testing.T) { checkDrafts(c.In(t), theirs, secret) })
	t.Run("R2_the refset comes from the tree, not from the grants", func(t *testing.T) {
		c := c.In(t)
		u := beginRaw(c, "forgetful")
		shared, sharedGrant := u.put(secret)
		require.Equal(t, theirs, shared)
		mine, myGrant := u.put(own)
		_, unusedGrant := u.put(e2e.RandomBytes(44, 900))
		require.ErrorIs(t, u.commit([][]byte{myGrant}, shared, mine), vault.Denied)
		require.NoError(t, u.commit([][]byte{myGrant, sharedGrant, unusedGrant}, shared, mine))

		c.OK("gc", "--wait")
		require.Zero(t, c.Status().Sites[0].DuplicateChunks)
		before := c.Status().Sites[0].Chunks
		c.OK("erase", victim.name(), "--yes")
		c.OK("gc", "--wait")
		require.Equal(t, before-1, c.Status().Sites[0].Chunks, "only the victim's root goes")
		require.Equal(t, string(secret)+string(own), c.OK("cat", u.name(), "file"))
		c.OK("check", "--read-data")
	})
}

func TestR13_AClientsWrongClockDatesNothing(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, year := range []int{1980, 2099} {
		wrong, source := time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC), fmt.Sprint("clock-", year)
		u := beginRawWith(c, &api.BeginRequest{
			Source: source, Nonce: 1, AskedAt: wrong.UnixMilli(), Lock: &api.Span{Nanos: int64(time.Hour)}, Keep: &api.Span{Nanos: int64(time.Hour)},
		})
		shared, grant := u.put(e2e.RandomBytes(45, 900))
		require.NoError(t, u.commit([][]byte{grant}, shared))
		c.OK("gc", "--wait")
		c.Fails(3, "erase", u.name(), "--yes")
		var listed []struct {
			LockedUntil time.Time `json:"locked_until"`
		}
		c.JSON(&listed, "list", "--source", source)
		require.Len(t, listed, 1)
		require.WithinDuration(t, time.Now().Add(time.Hour), listed[0].LockedUntil, 30*time.Minute)
	}
}
