package twin

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/retention"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const (
	east vault.Site = 0
	west vault.Site = 1

	nodesPerCell = 6
)

var officer = &vault.Identity{Name: "carol", Roles: vault.AnyUser, Source: vault.AnySource}

// rig is a cell and its twin in simulated time. The first node at each site leads.
type rig struct {
	*testing.T
	net      *testnet.Net
	trust    *pki.Trust
	services []*Service
	// retention is that of the node that at(east) returns.
	retention   *retention.Service
	keys        [vault.Sites]fakeKeys
	siteMap     atomic.Pointer[site.Map]
	updating    sync.Mutex
	mapRequests rsm.Mem
	// slewed makes package time run a tenth faster than the nodes' raw clock.
	slewed atomic.Bool
	// mapAway keeps the policies from being confirmed.
	mapAway atomic.Bool
	// lose, if set, decides which replies between nodes are lost.
	lose atomic.Pointer[func(method string) bool]
}

type fakeKeys struct {
	destroyed sync.Map
	failing   atomic.Bool
}

func (k *fakeKeys) Destroy(_ context.Context, id vault.BackupID, wrap *catalog.Wrap) error {
	if k.failing.Load() {
		return vault.Errorf(vault.Unavailable, "too few shard holders answer")
	}
	k.destroyed.Store(id, wrap.Secret)
	return nil
}

// lossy is a node whose replies the rig can lose.
type lossy struct {
	site.Peers
	routes wire.Registrar
	rig    *rig
}

func (n lossy) Map() *site.Map { return n.rig.siteMap.Load() }

// confirmMap has nothing to fetch, since all the rig's nodes share one map.
func (r *rig) confirmMap(context.Context) error {
	if r.mapAway.Load() {
		return vault.Errorf(vault.Unavailable, "cell 0 is away")
	}
	return nil
}

func (r *rig) updateMap(_ context.Context, request *requests.Request, change func(*site.Map) error) (*site.Map, error) {
	r.updating.Lock()
	defer r.updating.Unlock()
	next := r.siteMap.Load().CloneVT()
	if used, err := request.Used(&r.mapRequests); used || err != nil {
		return next, err
	}
	if err := change(next); err != nil {
		return nil, err
	}
	request.Use(&r.mapRequests)
	r.siteMap.Store(next)
	return next, nil
}

func (n lossy) Register(route wire.Route) {
	serve := route.Serve
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		reply, err := serve(ctx, from, request)
		if lose := n.rig.lose.Load(); lose != nil && (*lose)(route.Name) {
			return nil, vault.Errorf(vault.Unknown, "the reply was lost")
		}
		return reply, err
	}
	n.routes.Register(route)
}

func simulate(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, net: testnet.New(t.Context(), 1, nodesPerCell, map[rsm.Machine]rsm.Apply{rsm.Catalog: catalog.Apply})}
		r.net.Map.Settings.PolicyDelay = int64(time.Hour)
		r.net.Map.Settings.MaxSkew, r.net.Map.Settings.UploadTimeout = int64(2*time.Second), int64(5*time.Second)
		r.siteMap.Store(r.net.Map)
		var err error
		r.trust, err = pki.NewTrust([]byte("test"), [32]byte{1}, [32]byte{2})
		require.NoError(t, err)
		root, err := r.trust.Root([32]byte{1})
		require.NoError(t, err)
		for _, node := range r.net.Nodes {
			self := node.Self()
			credential, err := root.Issue(vault.Identity{Name: self.Name, Roles: vault.RoleNode, Node: self.NodeID(), Site: self.SiteID()})
			require.NoError(t, err)
			s, err := New(Config{
				Peers: lossy{node, node, r}, Server: lossy{node, node, r}, Log: node.Log, Clock: new(clock.Wall),
				Logger: slog.New(slog.DiscardHandler), Keys: &r.keys[self.Site], Credential: credential, Raw: r.rawClock(),
				ConfirmMap: r.confirmMap, ConfirmForRemoval: r.confirmMap,
				QuotaOf:      func(string) uint64 { return 0 },
				Admit:        func(*vault.Identity) error { return nil },
				Stranded:     func(context.Context) bool { return false },
				ConfirmWhole: func(context.Context, *catalog.Backup, refset.Set) error { return nil }, // this rig has no packs
				Compared:     func() bool { return true },
			})
			require.NoError(t, err)
			r.services = append(r.services, s)
			keeper := retention.New(retention.Config{
				Peers: s.config.Peers, Server: s.config.Server, Log: node.Log, Logger: s.config.Logger, Catalog: s, ConfirmMap: r.confirmMap, UpdateMap: r.updateMap,
				Witnesses: func(_ context.Context, _ *catalog.Backup, candidates []*catalog.Backup) ([]*catalog.Backup, error) {
					return candidates[:1], nil // this rig has no trees
				},
			})
			if len(r.services) == nodesPerCell {
				r.retention = keeper
			}
		}
		time.Sleep(restFor + time.Second)
		test(r)
	})
}

// rawClock returns one node's, which only its ticks read.
func (r *rig) rawClock() func() time.Duration {
	last, reading := time.Now(), time.Duration(0)
	return func() time.Duration {
		elapsed := time.Since(last)
		if last = time.Now(); r.slewed.Load() {
			elapsed = elapsed * 10 / 11
		}
		reading += elapsed
		return reading
	}
}

// at returns a node that neither leads nor votes.
func (r *rig) at(s vault.Site) *Service { return r.services[(int(s)+1)*nodesPerCell-1] }

func (r *rig) configure(change func(*site.Settings)) {
	next := r.siteMap.Load().CloneVT()
	change(next.Settings)
	r.siteMap.Store(next)
}

func (r *rig) skew(by time.Duration, services ...*Service) {
	for _, s := range services {
		s.config.Clock.SetOffset(by)
	}
}

// cutAfter cuts the link in place of the next reply to a method.
func (r *rig) cutAfter(method string) {
	lose := func(name string) bool {
		if name != method {
			return false
		}
		r.net.Cut.Store(true)
		r.lose.Store(nil)
		return true
	}
	r.lose.Store(&lose)
}

func span(d time.Duration) *api.Span { return &api.Span{Nanos: int64(d)} }

func (r *rig) begin(home vault.Site, request *api.BeginRequest) *catalog.Upload {
	r.Helper()
	u, err := r.at(home).Begin(r.Context(), officer, request, nil)
	require.NoError(r, err)
	_, err = r.at(home).Join(r.Context(), u)
	require.NoError(r, err)
	return u
}

func manyRefs(packs int) refset.Set {
	refs := refset.Set{}
	for i := range packs {
		refs.Add(vault.Ref{Pack: vault.NewPackID(0, 1, uint64(i))})
	}
	return refs
}

func commitOf(refs refset.Set) Commit {
	return Commit{Refs: refs, Files: 1, Wraps: [...]*catalog.Wrap{{Secret: 10}, {Secret: 11}}, Waived: catalog.AnyName | catalog.NoQuota}
}

func (r *rig) backup(home vault.Site, request *api.BeginRequest) vault.BackupID {
	r.Helper()
	u := r.begin(home, request)
	_, err := r.at(home).Commit(r.Context(), u, commitOf(manyRefs(1)))
	require.NoError(r, err)
	return u.ID()
}

func newRequest(id vault.BackupID, lock time.Duration) *api.ChangeRequest {
	return &api.ChangeRequest{Backup: id[:], Ticket: testnet.Ticket(), Lock: span(lock), Hold: "case", Reason: "why"}
}

// send gives the request a new ticket, as a client that still waits would. It returns the kind of the error or of the refusal, or 0.
func (r *rig) send(s vault.Site, action catalog.Action, request *api.ChangeRequest) vault.Kind {
	home, request := r.at(vault.BackupID(request.Backup).Home()), request.CloneVT()
	request.Ticket = view(home, func(state rsm.Reader) *api.Ticket { return home.TicketFor(state, request.Ticket.Request) })
	return r.deliver(s, action, request)
}

// deliver is send with the ticket that the request has.
func (r *rig) deliver(s vault.Site, action catalog.Action, request *api.ChangeRequest) vault.Kind {
	reply, err := r.at(s).accept(action)(r.Context(), officer, request)
	if err != nil {
		return vault.KindOf(err)
	}
	return vault.Kind(reply.Refused)
}

func (r *rig) erase(s vault.Site, id vault.BackupID) vault.Kind {
	return r.send(s, catalog.Action_ERASE, newRequest(id, 0))
}

// release names the holds that a site lists, as a client does.
func (r *rig) release(s vault.Site, id vault.BackupID) vault.Kind {
	listed, err := r.at(s).serveList(r.Context(), officer, &api.ListRequest{IdPrefix: id.String()})
	require.NoError(r, err)
	request := newRequest(id, 0)
	request.Seen = listed.Backups[0].Holds
	return r.send(s, catalog.Action_RELEASE, request)
}

// states returns how each site lists a backup.
func (r *rig) states(id vault.BackupID) (states [vault.Sites]string) {
	for s := range states {
		reply, err := r.at(vault.Site(s)).serveList(r.Context(), officer, &api.ListRequest{IdPrefix: id.String()})
		require.NoError(r, err)
		switch {
		case len(reply.Backups) == 0 && view(r.at(vault.Site(s)), func(state rsm.Reader) *catalog.Backup { return catalog.GetBackup(state, id) }) != nil:
			states[s] = "withheld"
		case len(reply.Backups) == 0:
			states[s] = "absent"
		case reply.Backups[0].Unconfirmed:
			states[s] = "unconfirmed"
		default:
			states[s] = "committed"
		}
	}
	return states
}

var (
	committed = [...]string{"committed", "committed"}
	absent    = [...]string{"absent", "absent"}
)

func (r *rig) expireDue() {
	_, err := r.retention.ExpireDue(r.Context())
	require.NoError(r, err)
}
