package commit

import (
	"context"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/group"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

const (
	// groupClaimTimeout is how long a whole group waits for the cell of a chunk that one member could store again.
	groupClaimTimeout = time.Second
	// membersPerWorker is how many members' trees or records one goroutine works out, at least.
	membersPerWorker = 2
	// membersPerWaiter bounds that where processors are few, since a record may wait for a call.
	membersPerWaiter = 24
)

var joinGroupCall = wire.NewMethod[JoinGroup, JoinedGroup]("gateway.joinGroup", vault.RoleNode, wire.NeedsLeader)

// groups commits unstored candidates.
type groups struct {
	*Committer
	*queue
	alone     bool          // its groups are parked
	twinEpoch atomic.Uint64 // as of the last group
}

// oneGroup is the group.Cluster of one group.
type oneGroup struct {
	*groups
	began time.Time
}

func newGroups(c *Committer, alone bool) *groups {
	s := &groups{Committer: c, alone: alone}
	s.queue = newQueue(c, s.commitGroup)
	return s
}

// commitGroup is the commit of its queue.
func (s *groups) commitGroup(ctx context.Context, members []*member, prepared func()) {
	all := make([]*group.Member, len(members))
	for i, m := range members {
		all[i] = &m.Member
	}
	self := s.Peers.Self()
	id := vault.NewBackupID(self.CellID(), self.SiteID(), s.Twin.OwnDate(), rand.Uint64())
	cluster := timedCluster{s.cluster(), &s.waits, len(members), new(time.Time)}
	g := group.New(cluster, self.NodeID(), id, all)
	ctx, cancel := context.WithTimeout(ctx, twin.GroupLife)
	defer cancel()
	cluster.run(ctx, "prepare", g.Prepare)
	prepared()
	cluster.run(ctx, "commit", g.Commit)
	for _, m := range members {
		m.asked = *cluster.asked
	}
}

func (*groups) Together(steps ...func()) {
	var others sync.WaitGroup
	for _, step := range steps[:len(steps)-1] {
		others.Go(step)
	}
	steps[len(steps)-1]()
	others.Wait()
}

func (s *groups) Each(count int, do func(int)) {
	var next atomic.Int64
	s.Together(slices.Repeat([]func(){func() {
		for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}}, min(1+count/membersPerWorker, max(runtime.GOMAXPROCS(0), 1+count/membersPerWaiter)))...)
}

func (s *groups) Today(ctx context.Context) (int64, error) { return s.Twin.Today(ctx) }

func (s *groups) View(read func(rsm.Reader)) { s.Log.View(read) }

func (s *groups) Propose(ctx context.Context, command *catalog.Command) ([]byte, error) {
	if open := command.GetOpenGroup(); open != nil {
		open.ByLine = s.Peers.Map().Level() >= vault.LineLevel
	}
	defer s.timeRound(time.Now())
	return s.Log.Propose(ctx, rsm.Catalog, command.Encode())
}

func (s *groups) Decide(ctx context.Context, id vault.BackupID, members []vault.BackupID) error {
	if err := s.Twin.RollForward(ctx, id); err != nil {
		return err
	}
	return s.Twin.Confirm(ctx, members...)
}

func (s *groups) Abandon(id vault.BackupID) {
	go func() { _, _ = s.Propose(context.Background(), catalog.ToAbandon(id)) }() // if not, the leader ends it
}

func (s *groups) Wrap(ctx context.Context, id vault.BackupID, members []vault.BackupID, keys []vault.BackupKey) ([]*catalog.Wrap, error) {
	return s.Keys.WrapGroup(ctx, id, members, keys)
}

func (s *groups) Join(ctx context.Context, open *catalog.Command, keys []vault.BackupKey) (*catalog.Upload, []*catalog.Wrap, error) {
	request := &JoinGroup{Keys: make([][]byte, len(keys))}
	for i := range keys {
		request.Keys[i] = keys[i][:]
	}
	var reply *JoinedGroup
	err := s.Twin.PastFence(ctx, open, func(open *catalog.Command) (err error) {
		request.Open = open
		reply, err = joinGroupCall.Call(ctx, site.Twin(s.Peers), request)
		return err
	})
	if err != nil {
		return nil, nil, vault.Errorf(vault.KindOf(err), "the other site does not take the backup: %v", err.Error())
	}
	s.twinEpoch.Store(reply.Group.GetEpoch())
	return reply.Group, reply.Wraps, nil
}

// serveJoin writes no shard until the log has opened the group: one whose secret looked closed could be destroyed (R14).
func (s *groups) serveJoin(ctx context.Context, _ *vault.Identity, request *JoinGroup) (*JoinedGroup, error) {
	raw, err := s.Twin.ProposeRelayed(ctx, request.Open)
	if err != nil {
		return nil, err
	}
	reply := &JoinedGroup{Group: new(catalog.Upload)}
	if err := reply.Group.UnmarshalVTUnsafe(raw); err != nil {
		return nil, err
	}
	members, keys := slices.Collect(reply.Group.Group.IDs()), make([]vault.BackupKey, len(request.Keys))
	if len(members) != len(keys) {
		return nil, vault.Errorf(vault.Invalid, "a group of %d came with %d keys", len(members), len(keys))
	}
	for i := range keys {
		copy(keys[i][:], request.Keys[i])
	}
	reply.Wraps, err = s.Wrap(ctx, reply.Group.ID(), members, keys)
	return reply, err
}

func (s *groups) NewPack(sources []string) vault.PackID { return s.Packs.NewGroupPack(sources) }

func (s *groups) Store(_ context.Context, id vault.PackID, chunks []pack.Chunk) (vault.Cycles, error) {
	return s.Packs.Store(id, chunks)
}

func (s *groups) Claim(ctx context.Context, refs refset.Set, epochs vault.Cycles) refset.Set {
	ctx, cancel := context.WithTimeout(ctx, groupClaimTimeout)
	defer cancel()
	return s.ClaimsIf(s.alone).Hold(ctx, refs, epochs) // Confirm sees that they can be read
}

func (s *groups) Confirm(refs refset.Set) func(context.Context) (refset.Set, error) {
	return s.ClaimsIf(s.alone).Confirm(refs, site.ElectionPatience)
}

func (s *groups) Epochs() (epochs vault.Cycles) {
	here := s.Peers.Self().SiteID()
	s.Log.View(func(state rsm.Reader) { epochs[here] = catalog.Epoch(state) })
	epochs[here.Other()] = vault.Cycle(s.twinEpoch.Load())
	return epochs
}

func (s *groups) Lookup(ctx context.Context, ids []vault.ChunkID) (refs, stale []vault.Ref) {
	return s.Index.LookupToReplace(ctx, ids)
}

func (s *groups) Publish(ctx context.Context, ids []vault.ChunkID, refs, stale []vault.Ref) []vault.Ref {
	return s.Offer(ctx, s.ClaimsIf(s.alone), ids, refs, stale)
}

func (s oneGroup) Displaced(ctx context.Context, copies iter.Seq2[vault.ChunkID, vault.Ref]) map[vault.Ref]vault.Ref {
	return s.Committer.Displaced(ctx, s.began, copies)
}

func (s *groups) Drop(ctx context.Context, ids []vault.ChunkID, refs []vault.Ref) {
	_ = s.Index.Drop(ctx, ids, refs) // the index purges them by itself too, later
}
