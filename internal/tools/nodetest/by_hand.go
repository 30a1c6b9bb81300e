package nodetest

import (
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// ByHand speaks the protocol, as a client with a bug would.
type ByHand struct {
	Office
	Route  remote.Route
	Codec  *chunk.Codec
	source string
	Begun  *api.BeginReply
	Grants [][]byte
	// Incomplete is what its commits say.
	Incomplete bool
}

// MachineNamed is the identity of a source's own credential.
func MachineNamed(source string) vault.Identity {
	return vault.Identity{Name: source, Roles: vault.RoleSource, Source: source}
}

// ByHand connects at the first site. Its caller defers done.
func (o Office) ByHand(who vault.Identity) (h *ByHand, done func()) {
	return o.byHandAt(SiteNames[0], who)
}

func (o Office) byHandAt(siteName string, who vault.Identity) (h *ByHand, done func()) {
	cfg, err := o.Cluster.Secrets.Client(who)
	require.NoError(o, err)
	pool := wire.NewPool(wire.PoolConfig{Network: &o.Cluster.Network, TLS: cfg.ClientTLS(), Identify: pki.Identify})
	nodes, err := remote.New(pool, cfg.Map, client.NoCache{}, siteName)
	require.NoError(o, err)
	return &ByHand{Office: o, Route: nodes.Anywhere(0), Codec: chunk.NewCodec(cfg.DedupSecret), source: who.Source}, pool.Close
}

// Begin opens an upload.
func (h *ByHand) Begin() {
	var err error
	h.Begun, err = api.Begin.Call(h.Ctx, h.Route, &api.BeginRequest{Source: h.source})
	require.NoError(h, err)
	h.Grants = nil
}

// Put stores one chunk.
func (h *ByHand) Put(plain []byte) vault.Pointer {
	key := h.Codec.Key(plain)
	sealed := h.Codec.Seal(nil, &key, plain)
	reply, err := api.Put.Call(h.Ctx, h.Route, &api.PutRequest{Upload: h.Begun.Upload, Keys: key[:], Lengths: []uint32{uint32(len(sealed))}, Sealed: sealed})
	require.NoError(h, err)
	ref, err := vault.ParseRef(reply.Refs)
	require.NoError(h, err)
	h.Grants = append(h.Grants, reply.Grant)
	return vault.Pointer{Ref: ref, Key: key, Size: uint32(len(plain))}
}

// Commit makes a backup of a root folder and the entries.
func (h *ByHand) Commit(manifest *api.Manifest, entries ...tree.Entry) (client.BackupID, error) {
	builder := tree.NewBuilder(nil)
	if len(entries) == 0 || entries[0].Path != "" {
		require.NoError(h, builder.Add(&tree.Entry{Kind: tree.Dir, Mode: 0o755}))
	}
	for i := range entries {
		require.NoError(h, builder.Add(&entries[i]))
	}
	plain, err := builder.Finish()
	require.NoError(h, err)
	root := vault.Pointer{Key: h.Codec.Key(plain), Size: uint32(len(plain))}
	manifest.Root = root.Append(nil)
	_, err = api.Commit.Call(h.Ctx, h.Route, &api.CommitRequest{
		Upload: h.Begun.Upload, Ticket: h.Begun.Ticket, Grants: h.Grants, Manifest: manifest, SealedRoot: h.Codec.Seal(nil, &root.Key, plain),
		Incomplete: h.Incomplete,
	})
	return client.BackupID(h.Begun.Upload), err
}

// FileOf is the entry of a file.
func FileOf(path string, level int, extents ...tree.Extent) tree.Entry {
	e := tree.Entry{Path: path, Kind: tree.File, Mode: 0o644, Content: tree.Content{Level: level, Extents: extents}}
	for _, x := range extents {
		e.Size += x.Length
	}
	return e
}

// WholeChunk is an extent of all of a chunk.
func WholeChunk(p vault.Pointer) tree.Extent { return tree.Extent{Pointer: p, Length: int64(p.Size)} }
