package keys

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A key's shards are stored before the log names their nodes, and a commit may wait long in between.
// So a leaving node is asked what it holds. That spares the commit a second try, and lets no disk leave with shards
// of a secret that is still open (R14). The log's list of barred nodes keeps the key safe if the node does not answer.

var leaveCall = wire.NewMethod[Blob, Blob]("keys.leave", vault.RoleNode, wire.Ordinary)

// leaveTime is how long a node takes no shards after it has listed its own. Its dismissal follows within that.
const leaveTime = 2 * time.Minute

// partingStep is how many backups a leaving node examines between two looks at its time.
const partingStep = 1 << 12

func (s *Service) serveLeave(ctx context.Context, _ *vault.Identity, _ *Blob) (*Blob, error) {
	s.listedToLeave.Store(new(time.Now()))
	s.closeBeforeLeaving(ctx)
	if s.retainsAny(func(successor *catalog.Wrap, _ uint64) bool { return len(successor.GetNodes()) > 0 }) {
		return nil, s.errRetains()
	}
	reply := new(Blob)
	for _, id := range s.slots.backups() {
		for _, secret := range s.slots.secrets(id) {
			reply.Items = secretName{id, secret}.append(reply.Items)
		}
	}
	return reply, nil
}

// closeBeforeLeaving destroys as many shards of replaced secrets as the leader's patience allows.
// A failure is no reason to stay, or a node with a bad disk could never be replaced.
func (s *Service) closeBeforeLeaving(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout/2)
	defer cancel()
	for some := range slices.Chunk(s.slots.backups(), partingStep) {
		if err := cmp.Or(ctx.Err(), s.examine(ctx, some, false)); err != nil {
			s.Logger.Warn("key slots could not be checked", "error", err)
			return
		}
	}
}

func (s *Service) isAboutToLeave() bool {
	listed := s.listedToLeave.Load()
	return listed != nil && time.Since(*listed) < leaveTime
}

// unlessLeaving follows a store, so that each shard is either listed or counts as not stored.
func (s *Service) unlessLeaving() error {
	if s.isAboutToLeave() {
		return vault.Errorf(vault.Unavailable, "%s is about to leave its cell", s.Peers.Self().Name)
	}
	return nil
}

// Release has some leaving nodes take no more shards, and returns those that hold none of a key that is logged or may yet be.
// They have destroyed their shards of replaced secrets too.
// One that does not answer is among them, or a dead one could never be replaced.
func (s *Service) Release(ctx context.Context, nodes []uint32) (free []uint32, _ error) {
	if len(nodes) == 0 {
		return nil, nil
	}
	held, retaining := make([][]secretName, len(nodes)), make([]bool, len(nodes))
	asking, done := context.WithTimeout(ctx, site.CallTimeout)
	defer done()
	var all sync.WaitGroup
	for i, node := range nodes {
		all.Go(func() {
			reply, err := leaveCall.Call(asking, s.Peers.Node(vault.NodeID(node)), new(Blob))
			if retaining[i] = isRetaining(err); err == nil {
				held[i], _ = parseItems(reply, nameSize, parseName)
			}
		})
	}
	all.Wait()
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.Log.Snapshot()
	defer release()
	for i, node := range nodes {
		if !retaining[i] && !slices.ContainsFunc(held[i], func(name secretName) bool {
			b := catalog.Kept(state, name.backup)
			return s.isOpen(state, name) && (b == nil || slices.Contains(s.wrapIn(b).GetNodes(), node) || s.maySwitch(b, name))
		}) {
			free = append(free, node)
		}
	}
	return free, nil
}

// maySwitch reports whether a rewrite may yet make a secret the backup's. One that has failed leaves its secret open, and must keep no node for good.
func (s *Service) maySwitch(b *catalog.Backup, name secretName) bool {
	if name.secret != b.FreshSecret {
		return false
	}
	seen, _ := s.freshSeen.LoadOrStore(name, time.Now())
	return time.Since(seen.(time.Time)) < rewriteTime
}
