package backup

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// gateway stands in for all of a cluster's nodes, for one source. It checks what
// a real one does (R1, R2, R4), and that checkpoints come alone (R12).
type gateway struct {
	t      testing.TB
	codec  *chunk.Codec
	layout *site.Map
	routes map[string]wire.Route
	pool   *wire.Pool

	// These are set between backups. around, if set, makes each call.
	around     func(ctx context.Context, node vault.NodeID, method string, serve func() error) error
	renewEvery time.Duration
	takesSaves bool   // if not, every backup needs an upload
	losesRaces bool   // and so completes no drafts
	duplicates []byte // the parent's, encoded
	ownMounts  *api.Coverage

	erasesAtOnce bool // and so answers a commit as it would a repeat that follows an erasure

	mu             sync.Mutex // guards the rest
	wantCheckpoint bool
	index          map[vault.ChunkID]vault.Ref
	sealed         map[vault.Ref][]byte
	keys           []vault.ChunkKey // of the chunks that were put
	uploads        map[vault.BackupID]*openUpload
	greeted        *greeting
	backups        []*committed
	calls          []string
	parentsAsked   []bool // by each Begin
	putAt          map[vault.NodeID]bool
	serial         uint64
	checkpoints    int
	queried, put   int // chunks
	drafts         int
	replaced       int // nodes, in the last save
	running        int // queries and puts
}

type openUpload struct{ rights refset.Set }

type committed struct {
	id         vault.BackupID
	manifest   *api.Manifest
	root       vault.Pointer
	summary    tree.Summary
	incomplete bool
}

func newGateway(t testing.TB, chunkSize uint32) *gateway {
	g := &gateway{
		t: t, codec: chunk.NewCodec([32]byte{7}), routes: map[string]wire.Route{}, renewEvery: time.Hour,
		index: map[vault.ChunkID]vault.Ref{}, sealed: map[vault.Ref][]byte{}, uploads: map[vault.BackupID]*openUpload{},
		putAt: map[vault.NodeID]bool{},
		layout: &site.Map{
			Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}}, Cells: []*site.Cell{{}}, Settings: site.DefaultSettings(),
			Version: 1, ClusterId: make([]byte, 16),
		},
	}
	g.layout.Settings.ChunkSize = chunkSize
	for id := range uint32(4) {
		name := fmt.Sprint("east-", id)
		g.layout.Nodes = append(g.layout.Nodes, &site.Node{Id: id + 1, Name: name, Address: name + ":1"})
	}
	g.layout.Nodes = append(g.layout.Nodes, &site.Node{Id: 5, Name: "west-0", Address: "west-0:1", Site: 1})
	api.Hello.Handle(g, g.hello)
	api.Save.Handle(g, g.save)
	api.Begin.Handle(g, func(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
		g.parentsAsked = append(g.parentsAsked, !request.NoParent)
		return g.begin(ctx, from, request)
	})
	api.Query.Handle(g, g.query)
	api.Put.Handle(g, g.store)
	api.Renew.Handle(g, g.renew)
	api.Commit.Handle(g, g.commit)
	api.Abort.Handle(g, g.abort)
	api.Read.Handle(g, g.read)
	g.listen()
	return g
}

func (g *gateway) Register(route wire.Route) { g.routes[route.Name] = route }

func (g *gateway) listen() {
	cluster, err := config.NewCluster(g.layout)
	require.NoError(g.t, err)
	network := &testnet.Memory{}
	for _, n := range g.layout.Nodes {
		own, err := cluster.Node(n.NodeID(), "unused")
		require.NoError(g.t, err)
		server := wire.NewServer(wire.ServerConfig{TLS: own.ServerTLS(), Identify: pki.Identify})
		for _, route := range g.routes {
			route.Serve = g.serveAt(n.NodeID(), route)
			server.Register(route)
		}
		api.GetTicket.Handle(server, func(_ context.Context, _ *vault.Identity, r *api.TicketRequest) (*api.Ticket, error) {
			return &api.Ticket{Request: r.Request}, nil
		})
		listener, err := network.Listen(n.Address)
		require.NoError(g.t, err)
		go func() { _ = server.Serve(listener) }()
		g.t.Cleanup(func() { server.Close() })
	}
	client, err := cluster.Client(vault.Identity{Name: "test", Roles: vault.RoleSource, Source: "test"})
	require.NoError(g.t, err)
	g.pool = wire.NewPool(wire.PoolConfig{Network: network, TLS: client.ClientTLS(), Identify: pki.Identify, Patience: time.Minute})
	g.t.Cleanup(g.pool.Close)
}

// job returns a job with no input yet.
func (g *gateway) job() *Job {
	cluster, err := remote.New(g.pool, g.layout, cache.None{}, "east")
	require.NoError(g.t, err)
	return &Job{Cluster: cluster, Codec: g.codec, Cache: cache.None{}, Source: "test"}
}

func (g *gateway) serveAt(node vault.NodeID, route wire.Route) func(context.Context, *vault.Identity, wire.Message) (wire.Message, error) {
	return func(ctx context.Context, from *vault.Identity, request wire.Message) (reply wire.Message, err error) {
		if route.Name == api.Hello.Name && !g.takesSaves {
			return nil, vault.Stale
		}
		if route.Name == api.Query.Name || route.Name == api.Put.Name {
			g.locked(func() { g.running++ })
			defer g.locked(func() { g.running-- })
		}
		serve := func() (err error) {
			g.mu.Lock()
			defer g.mu.Unlock()
			if g.calls = append(g.calls, route.Name); route.Name == api.Put.Name {
				g.putAt[node] = true
			}
			reply, err = route.Serve(ctx, from, request)
			return err
		}
		if g.around == nil {
			err = serve()
		} else {
			err = g.around(ctx, node, route.Name, serve)
		}
		return reply, err
	}
}

func (g *gateway) locked(work func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	work()
}

func (g *gateway) begin(_ context.Context, _ *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
	g.serial++
	id, u := vault.NewBackupID(0, 0, 1, g.serial), &openUpload{rights: refset.Set{}}
	g.uploads[id] = u
	reply := &api.BeginReply{Upload: id[:], RenewEvery: int64(g.renewEvery), Duplicates: g.duplicates, SeriesMounts: g.ownMounts}
	if len(g.backups) > 0 && !request.NoParent {
		parent := g.parentFor(request.Outline)
		reply.Parent, reply.ParentManifest = parent.id[:], parent.manifest
		u.rights.Merge(parent.summary.Refs)
	}
	return reply, nil
}

// parentFor returns the last backup of an outline's line, or else the last of all.
func (g *gateway) parentFor(outline *api.Manifest) *committed {
	for _, b := range slices.Backward(g.backups) {
		own, last := outline.GetCoverage(), b.manifest.Coverage
		if own != nil && reflect.DeepEqual(outline.Paths, b.manifest.Paths) && reflect.DeepEqual(own.Exclude, last.GetExclude()) &&
			proto.Equal(own.Switches, last.GetSwitches()) {
			return b
		}
	}
	return g.backups[len(g.backups)-1]
}

// hello opens an upload as begin does, but only notes it, so that an abort can bar its save.
func (g *gateway) hello(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
	reply, err := g.begin(ctx, from, request)
	id := vault.BackupID(reply.Upload)
	if request.WithRoot {
		reply.ParentRoot = g.sealed[g.backups[len(g.backups)-1].root.Ref]
	} else {
		g.greeted = &greeting{id, g.uploads[id]}
	}
	delete(g.uploads, id)
	return reply, err
}

type greeting struct {
	id vault.BackupID
	*openUpload
}

func (g *gateway) save(ctx context.Context, from *vault.Identity, request *api.SaveRequest) (*api.CommitReply, error) {
	if g.greeted == nil {
		return nil, vault.NotFound
	}
	id := g.greeted.id
	commit := &api.CommitRequest{Upload: id[:], Manifest: request.Manifest, Incomplete: request.Incomplete}
	if len(g.backups) > 0 && g.backups[len(g.backups)-1].id == id {
		return g.commit(ctx, from, commit)
	}
	g.uploads[id] = g.greeted.openUpload
	if len(request.Tree) == 0 {
		commit.Manifest.Root = g.backups[len(g.backups)-1].root.Append(nil)
		return g.commit(ctx, from, commit)
	}
	draft, err := tree.ParseDraft(append(request.Nodes, request.Tree), request.Chunks.GetKeys())
	if err == nil {
		_, err = draft.Survey(ctx, nil, tree.Earlier{}, g.fetch)
	}
	if err != nil {
		delete(g.uploads, id)
		return nil, err
	}
	put := cmp.Or(request.Chunks, new(api.PutRequest))
	put.Upload, g.replaced = id[:], len(request.Replaced)
	stored, err := g.store(ctx, from, put)
	if err != nil {
		return nil, err
	}
	refs, _ := vault.ParseRefs(stored.Refs)
	nodes := make([]vault.Ref, draft.Len())
	g.serial++
	for i := range nodes {
		nodes[i] = vault.Ref{Pack: vault.NewPackID(0, 1, g.serial), Slot: uint16(i)}
	}
	done, err := draft.Complete(refs, nodes, g.codec.Key)
	if err != nil {
		return nil, err
	}
	reply := new(api.CommitReply)
	for i, node := range done.Pointers {
		g.sealed[node.Ref] = g.codec.SealRoot(&node.Key, done.Plain[i])
		reply.SealedNodes, reply.NodeKeys = append(reply.SealedNodes, g.sealed[node.Ref]), append(reply.NodeKeys, node.Key[:]...)
	}
	g.drafts += len(nodes)
	commit.Manifest.Root, commit.Grants = done.Pointers[len(nodes)-1].Append(nil), [][]byte{stored.Grant, refset.Of(nodes...).Encode()}
	_, err = g.commit(ctx, from, commit)
	return reply, err
}

func (g *gateway) grant(id []byte, refs []vault.Ref) ([]byte, error) {
	if g.uploads[vault.BackupID(id)] == nil {
		return nil, vault.NotFound
	}
	return refset.Of(refs...).Encode(), nil
}

func (g *gateway) redeem(id []byte, grants [][]byte) (*openUpload, error) {
	u := g.uploads[vault.BackupID(id)]
	if u == nil {
		return nil, vault.NotFound
	}
	for _, grant := range grants {
		if err := u.rights.MergeEncoded(grant); err != nil {
			return nil, err
		}
	}
	return u, nil
}

func (g *gateway) query(_ context.Context, _ *vault.Identity, request *api.QueryRequest) (*api.QueryReply, error) {
	refs := make([]vault.Ref, len(request.Ids)/32)
	for i := range refs {
		refs[i] = g.index[vault.ChunkID(request.Ids[i*32:])]
	}
	if g.queried += len(refs); len(refs) > api.MaxBatchChunks {
		return nil, vault.Errorf(vault.Invalid, "a query is too large")
	}
	grant, err := g.grant(request.Upload, refs)
	return &api.QueryReply{Refs: vault.AppendRefs(nil, refs), Grant: grant}, err
}

func (g *gateway) store(_ context.Context, _ *vault.Identity, request *api.PutRequest) (*api.PutReply, error) {
	if len(request.Lengths) > api.MaxBatchChunks || request.StoredBytes() > api.MaxBatchBytes {
		return nil, vault.Errorf(vault.Invalid, "a put is too large")
	}
	g.serial++
	var refs []vault.Ref
	for i, length := range request.Lengths {
		key, ref := vault.ChunkKey(request.Keys[i*32:]), vault.Ref{Pack: vault.NewPackID(0, 1, g.serial), Slot: uint16(i)}
		g.sealed[ref], request.Sealed = slices.Clone(request.Sealed[:length]), request.Sealed[length:]
		if _, err := g.codec.Open(nil, &key, g.sealed[ref]); err != nil {
			return nil, vault.Rekind(vault.Invalid, err)
		}
		g.index[key.ID()], refs = ref, append(refs, ref)
		g.keys = append(g.keys, key)
	}
	g.put += len(refs)
	if len(refs)+len(request.Drafts) > api.MaxBatchChunks || request.StoredBytes() > api.MaxDraftBytes {
		return nil, vault.Errorf(vault.Invalid, "a put has too many drafts")
	}
	known := tree.Completion{Chunks: refs}
	for i := 0; i < len(request.Drafts) && !g.losesRaces; i++ {
		plain, err := known.Complete(request.Drafts[i])
		if err != nil {
			return nil, err
		}
		node := vault.Pointer{Ref: vault.Ref{Pack: refs[0].Pack, Slot: uint16(len(refs))}, Key: g.codec.Key(plain), Size: uint32(len(plain))}
		g.sealed[node.Ref], g.index[node.Key.ID()] = g.codec.Seal(nil, &node.Key, plain), node.Ref
		known.Nodes, refs = append(known.Nodes, node), append(refs, node.Ref)
		g.drafts++
	}
	grant, err := g.grant(request.Upload, refs)
	return &api.PutReply{Refs: vault.AppendRefs(nil, refs), Grant: grant}, err
}

func (g *gateway) renew(_ context.Context, _ *vault.Identity, request *api.RenewRequest) (*api.RenewReply, error) {
	_, err := g.redeem(request.Upload, request.Grants)
	if request.Checkpoint {
		if g.checkpoints++; g.running > 0 {
			g.t.Errorf("a checkpoint came during %d other calls", g.running)
		}
	}
	return &api.RenewReply{CheckpointWanted: g.wantCheckpoint}, err
}

func (g *gateway) commit(ctx context.Context, _ *vault.Identity, request *api.CommitRequest) (*api.CommitReply, error) {
	b := &committed{id: vault.BackupID(request.Upload), manifest: request.Manifest, incomplete: request.Incomplete}
	if len(g.backups) > 0 && g.backups[len(g.backups)-1].id == b.id {
		return &api.CommitReply{}, nil
	}
	u, err := g.redeem(request.Upload, request.Grants)
	if err != nil {
		return nil, err
	}
	if b.root, err = vault.ParsePointer(b.manifest.Root); err != nil {
		return nil, err
	}
	if b.root.Ref.IsZero() {
		g.serial++
		b.root.Ref = vault.Ref{Pack: vault.NewPackID(0, 1, g.serial)}
		g.sealed[b.root.Ref], b.manifest.Root = request.SealedRoot, b.root.Append(nil)
		u.rights.Add(b.root.Ref)
	}
	if b.summary, err = tree.Survey(ctx, b.root, g.fetch); err != nil {
		return nil, err
	}
	if len(b.summary.Refs.Without(u.rights)) > 0 {
		return nil, vault.Errorf(vault.Denied, "the tree has refs that were not granted")
	}
	delete(g.uploads, b.id)
	g.backups = append(g.backups, b)
	if g.erasesAtOnce {
		return &api.CommitReply{Backup: &api.Backup{Id: request.Upload}}, nil
	}
	return &api.CommitReply{}, nil
}

func (g *gateway) abort(_ context.Context, _ *vault.Identity, request *api.AbortRequest) (*api.Empty, error) {
	delete(g.uploads, vault.BackupID(request.Upload))
	g.greeted = nil
	return &api.Empty{}, nil
}

func (g *gateway) read(_ context.Context, _ *vault.Identity, request *api.ReadRequest) (*api.ReadReply, error) {
	refs, err := vault.ParseRefs(request.Refs)
	reply := &api.ReadReply{}
	for _, ref := range refs {
		reply.Lengths, reply.Sealed = append(reply.Lengths, uint32(len(g.sealed[ref]))), append(reply.Sealed, g.sealed[ref]...)
	}
	return reply, err
}

func (g *gateway) fetch(_ context.Context, pointers []vault.Pointer) (plains [][]byte, err error) {
	plains = make([][]byte, len(pointers))
	for i := 0; i < len(pointers) && err == nil; i++ {
		plains[i], err = g.codec.Open(nil, &pointers[i].Key, g.sealed[pointers[i].Ref])
	}
	return plains, err
}

// entries returns those of the last backup.
func (g *gateway) entries() map[string]*tree.Entry {
	entries := map[string]*tree.Entry{}
	for e, err := range tree.NewReader(g.t.Context(), g.backups[len(g.backups)-1].root, g.fetch).Under("") {
		require.NoError(g.t, err)
		entries[e.Path] = e
	}
	return entries
}

func (g *gateway) extents(e *tree.Entry) (list []tree.Extent) {
	for x, err := range e.Content.All(g.t.Context(), g.fetch) {
		require.NoError(g.t, err)
		list = append(list, x)
	}
	return list
}

// files returns the contents of the last backup's regular files.
func (g *gateway) files() map[string]string {
	files := map[string]string{}
	for path, e := range g.entries() {
		if e.Kind != tree.File {
			continue
		}
		data := make([]byte, 0, e.Size)
		for _, x := range g.extents(e) {
			var err error
			if x.IsHole() {
				data = append(data, make([]byte, x.Length)...)
			} else if data, err = g.codec.Open(data, &x.Key, g.sealed[x.Ref]); err != nil {
				g.t.Fatalf("%q: %v", path, err)
			}
		}
		files[path] = string(data)
	}
	return files
}

// reset forgets the counts.
func (g *gateway) reset() { g.calls, g.queried, g.put, g.drafts = nil, 0, 0, 0 }
