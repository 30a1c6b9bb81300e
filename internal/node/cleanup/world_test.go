package cleanup

import (
	"context"
	"log/slog"
	"sync"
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
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/stores/retention"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// east is the site whose catalog the tests fill. Packs go to both.
const east vault.Site = 0

// world is the real catalog, pack directory, claims and cleanup on simulated time.
// Each cell has a leader and a follower, and a pack has one slot unless a test says otherwise.
type world struct {
	*testing.T
	net     *testnet.Net
	cells   [vault.Sites][]*cellRig
	gateway *Service // a follower's
	claims  *claim.Service
	ids     atomic.Uint64
	// onPropose, if set, sees each command that a leader has logged.
	onPropose atomic.Pointer[func(*cellRig, rsm.Machine, []byte)]
}

// cellRig is a cell's leader. As its rsm.Log, it lets a test end the leadership.
type cellRig struct {
	rsm.Log
	world             *world
	nodes             []*testnet.Node
	service, follower *Service

	expired, compacted atomic.Int64

	mu     sync.Mutex
	job    func(context.Context, uint64)
	depose context.CancelFunc
}

func (c *cellRig) ExpireDue(context.Context) (retention.PutOff, error) {
	c.expired.Add(1)
	return retention.PutOff{}, nil
}
func (c *cellRig) CompactNodes(context.Context) ([]uint32, error) {
	c.compacted.Add(1)
	return nil, nil
}

func (c *cellRig) AnnounceDuplicates(context.Context) error { return nil }

func (c *cellRig) Lead(job func(context.Context, uint64)) { c.job = job }

// elect starts a new term, with nothing in memory. The old leader is not waited for.
func (c *cellRig) elect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.depose != nil {
		c.depose()
	}
	ctx, depose := context.WithCancel(c.world.Context())
	c.depose = depose
	go c.job(ctx, 1)
}

func (c *cellRig) Propose(ctx context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	result, err := c.Log.Propose(ctx, machine, command)
	if see := c.world.onPropose.Load(); see != nil {
		(*see)(c, machine, command)
	}
	if ctx.Err() != nil {
		return nil, vault.Errorf(vault.Unknown, "deposed")
	}
	return result, err
}

func (c *cellRig) setDown(down bool) {
	for _, node := range c.nodes {
		node.Down.Store(down)
	}
}

func (c *cellRig) state() rsm.Reader {
	state, _ := c.Snapshot()
	return state
}

// simulate runs a test in a world whose cycles start by themselves only if tune says so.
func simulate(t *testing.T, cells int, tune func(*site.Map), test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		machines := map[rsm.Machine]rsm.Apply{rsm.Catalog: catalog.Apply, rsm.Packdir: packdir.Apply, rsm.Cleanup: Apply}
		w := &world{T: t, net: testnet.New(t.Context(), cells, 2, machines)}
		if tune != nil {
			tune(w.net.Map)
		}
		for i := 0; i < len(w.net.Nodes); i += 2 {
			nodes := w.net.Nodes[i : i+2]
			rig := &cellRig{Log: nodes[0].Log, world: w, nodes: nodes}
			rig.service, w.gateway = w.start(nodes[0], rig, rig), w.start(nodes[1], nodes[1].Log, rig)
			rig.follower = w.gateway
			go rig.follower.keepStocked(t.Context())
			w.cells[nodes[0].Self().Site] = append(w.cells[nodes[0].Self().Site], rig)
		}
		for _, rig := range append(w.cells[0], w.cells[1]...) {
			rig.elect()
		}
		// Past a new leader's first look for work.
		time.Sleep(longestNap + time.Second)
		test(w)
		time.Sleep(time.Second) // simulated time stops with the test, and deposed leaders may be asleep
	})
}

func (w *world) start(node *testnet.Node, log rsm.Log, rig *cellRig) *Service {
	s, err := New(Config{Peers: node, Server: node, Log: log, Clock: new(clock.Wall), Logger: slog.New(slog.DiscardHandler), Retention: rig, Packs: rig, FS: vfs.NewMem(), Dir: "marks"})
	require.NoError(w, err)
	w.claims, err = claim.New(claim.Config{Peers: node, Server: node, Log: log})
	require.NoError(w, err)
	return s
}

// write stores a pack at both sites, and returns its first slot.
func (w *world) write(cell vault.CellID, slots uint32) vault.Ref {
	id := vault.NewPackID(cell, 1, w.ids.Add(1))
	for _, cells := range w.cells {
		log := cells[cell].Log
		stripe := &packdir.Stripe{Nodes: []uint32{1}, DataShards: 1}
		log.View(func(r rsm.Reader) { stripe.Begun = uint64(packdir.Cycle(r)) })
		record := packdir.NewPack(id, int(slots))
		record.Stripe = stripe
		_, err := (&packdir.Command{Register: &packdir.Register{Pack: record}}).Propose(w.Context(), log)
		require.NoError(w, err)
	}
	return vault.Ref{Pack: id}
}

func (w *world) reclaimed(ref vault.Ref) bool {
	return packdir.Get(w.cells[east][ref.Pack.Cell()].state(), ref.Pack).ReclaimedSlots().Has(ref.Slot)
}

func (w *world) cycle() vault.Cycle { return packdir.Cycle(w.cells[east][0].state()) }

func (w *world) run(cycles uint32) { require.NoError(w, w.gateway.Cycles(w.Context(), east, cycles)) }

// runUntilBlocked starts cycles, and returns when nothing more can happen. wait sees them out.
func (w *world) runUntilBlocked(cycles uint32) (wait func()) {
	done := make(chan error, 1)
	go func() { done <- w.gateway.Cycles(w.Context(), east, cycles) }()
	synctest.Wait()
	return func() { require.NoError(w, <-done) }
}

func (w *world) gc(wait bool) (*api.GCReply, error) {
	return w.gateway.gc(w.Context(), nil, &api.GCRequest{Wait: wait})
}

func (w *world) problems() []string {
	report := &api.NodeReport{Cell: new(api.CellReport)}
	w.cells[east][0].service.Report(report)
	return report.Problems
}

// upload drives one upload, and then its backup, through the catalog at east.
type upload struct {
	*catalog.Upload
	w *world
}

func (u *upload) propose(commands ...*catalog.Command) (result []byte, err error) {
	for _, c := range commands {
		c.Id = u.Id
		if result, err = u.w.cells[east][u.ID().Cell()].Log.Propose(u.w.Context(), rsm.Catalog, c.Encode()); err != nil {
			break
		}
	}
	return result, err
}

func (u *upload) reread(result []byte, err error) {
	require.NoError(u.w, err)
	u.Upload = new(catalog.Upload)
	require.NoError(u.w, u.UnmarshalVT(result))
}

func settle(sequence uint64) *catalog.Command {
	return &catalog.Command{Op: &catalog.Command_Settle{Settle: &catalog.Decision{Sequence: sequence}}}
}

func (w *world) begin(cell vault.CellID, source string) *upload {
	id := vault.NewBackupID(cell, east, 1, w.ids.Add(1))
	u := &upload{&catalog.Upload{Id: id[:]}, w}
	u.reread(u.propose(&catalog.Command{Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: &catalog.Upload{Source: source}}}}))
	return u
}

func (u *upload) claim(ref vault.Ref) (hit bool) {
	missed, err := u.w.claims.Claim(u.w.Context(), refset.Of(ref), vault.Cycles{vault.Cycle(u.Epoch)})
	require.NoError(u.w, err)
	return len(missed) == 0
}

func (u *upload) checkpoint(refs ...vault.Ref) {
	u.reread(u.propose(catalog.CheckpointCommands(u.ID(), u.Checkpoints+1, 1, refset.Of(refs...).EncodeParts(catalog.PartBytes))...))
}

func (u *upload) commitEncoded(lock time.Duration, parts ...[]byte) error {
	backup := &catalog.Backup{Files: 1, Keep: &catalog.Period{}, Wraps: []*catalog.Wrap{{}, {}}}
	if lock > 0 {
		backup.Lock = &catalog.Period{Until: time.Now().Add(lock).UnixMilli(), Length: int64(lock)}
	}
	ahead, refs := catalog.Staged(u.ID(), 1, parts)
	commit := &catalog.Commit{Backup: backup, Refs: refs, Checkpoints: u.Checkpoints}
	_, err := u.propose(append(ahead, &catalog.Command{Op: &catalog.Command_Commit{Commit: commit}}, settle(1))...)
	return err
}

func (u *upload) commit(refs ...vault.Ref) *upload {
	require.NoError(u.w, u.commitEncoded(0, refset.Of(refs...).EncodeParts(catalog.PartBytes)...))
	return u
}

func (u *upload) abort() {
	_, err := u.propose(&catalog.Command{Op: &catalog.Command_Abort{Abort: &catalog.Abort{}}}, settle(1))
	require.NoError(u.w, err)
}

// change makes a two-site change as if the twin agreed. The catalog may refuse it.
func (u *upload) change(intent *catalog.Intent) {
	intent.Sequence = catalog.GetBackup(u.w.cells[east][u.ID().Cell()].state(), u.ID()).GetSequence() + 1
	_, err := u.propose(&catalog.Command{Op: &catalog.Command_Intend{Intend: intent}}, settle(intent.Sequence))
	require.NoError(u.w, err)
}

func (u *upload) erase() {
	u.change(&catalog.Intent{Action: catalog.Action_ERASE, Passed: []int64{0, 0}})
}

func (u *upload) lock(d time.Duration) {
	u.change(&catalog.Intent{Action: catalog.Action_LOCK, Lock: &catalog.Period{Until: time.Now().Add(d).UnixMilli(), Length: int64(d)}})
}
