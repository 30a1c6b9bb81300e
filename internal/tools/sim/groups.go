package sim

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/group"
)

// Groups run the product's code. This file is only the group.Cluster around it.

const (
	// deathRate is the chance that a group's node dies before a step, and again after it.
	deathRate = 0.004
	// slowJoin outlasts several cycles of cleanup.
	slowJoin = 7 * time.Second
)

type waiter struct {
	member *group.Member
	done   func()
}

// joinGroup returns once the member's group is through. The first to wait gathers company for a while.
func (t *task) joinGroup(m *group.Member) error {
	n := t.node
	if n.waiting = append(n.waiting, waiter{m, t.waker(func() {})}); len(n.waiting) == 1 {
		t.spawn(n, (*task).runGroup)
	}
	t.wait()
	return nil
}

func (t *task) runGroup() {
	n := t.node
	t.sleep(t.upTo(100 * time.Millisecond))
	waiters, ids := n.waiting, map[vault.BackupID]bool{}
	n.waiting = nil
	members := make([]*group.Member, len(waiters))
	for i, w := range waiters {
		members[i], ids[w.member.ID] = w.member, true
	}
	t.Counts["groups"]++
	t.Counts["groups: two copies of a save in one"] += len(members) - len(ids)
	c := &cluster{world: t.world, node: n, id: vault.NewBackupID(n.cell.id, n.cell.site, 1, t.unique()), members: members}
	g := group.New(c, n.id(), c.id, members)
	for _, m := range members {
		m.Content.(*save).group = c.id
	}
	g.Prepare(ctx)
	g.Commit(ctx)
	saved := slices.ContainsFunc(members, func(m *group.Member) bool { return m.Backup != nil })
	for _, w := range waiters {
		switch m := w.member; {
		case m.Backup == nil && m.Err == nil:
			t.Counts["groups: members that need another"]++
		case saved && m.Content.(*save).flaw != sound:
			t.Counts["groups: bad members beside saved ones"]++
		}
		t.after(0, w.done)
	}
}

// cluster is one group's group.Cluster. Its calls wait in whichever task is running.
type cluster struct {
	*world
	node    *node
	id      vault.BackupID
	members []*group.Member
	guess   vault.Cycle // of the twin's epoch
}

// step lets the node die now, and again when the function that it returns is called.
func (c *cluster) step(name string) (end func()) {
	risk := func(when string) {
		if c.now < stormFor && c.chance(deathRate) {
			c.Counts["groups: node dies "+when+" "+name]++
			c.crash(c.node, c.upTo(time.Second))
			c.running.sleep(0)
		}
	}
	risk("before")
	return func() { risk("after") }
}

func (c *cluster) Together(steps ...func()) { c.running.together(steps...) }

func (c *cluster) Each(count int, do func(int)) {
	for _, i := range c.random.Perm(count) {
		do(i)
	}
}

func (c *cluster) Today(context.Context) (int64, error) {
	var dated catalog.Intent
	err := c.running.stamp(&dated)
	return dated.Date, err
}

func (c *cluster) View(read func(rsm.Reader)) { read(c.node.state) }

func (c *cluster) Propose(_ context.Context, command *catalog.Command) ([]byte, error) {
	if command.GetOpenGroup() == nil {
		return c.commit(command)
	}
	end := c.step("open")
	raw, err := c.running.propose(command)
	if end(); err != nil {
		return nil, err
	}
	c.countErasedParents("before the opening")
	if c.Bug == ParentAssumed {
		raw = must(withAskedParents(decodeUpload(raw), command).MarshalVT())
	}
	return raw, nil
}

func withAskedParents(u *catalog.Upload, open *catalog.Command) *catalog.Upload {
	clear(u.Group.Parents)
	for i, member := range open.GetOpenGroup().Members {
		copy(u.Group.Parents[i*len(member.Id):], member.Parent)
	}
	return u
}

func (c *cluster) commit(command *catalog.Command) ([]byte, error) {
	end := c.step("commit")
	raw, err := c.running.propose(command)
	end()
	switch vault.KindOf(err) {
	case 0:
		c.countErasedParents("before the commit")
	case vault.NotFound:
		c.Counts["groups: ended before their commit"]++
	default:
		c.Counts["groups: commit unanswered"]++
	}
	return raw, err
}

func (c *cluster) countErasedParents(when string) {
	for _, m := range c.members {
		if m.Err == nil && catalog.WasRemoved(c.node.state, m.Parent) {
			c.Counts["groups: parent removed "+when]++
		}
	}
}

func (c *cluster) Decide(_ context.Context, id vault.BackupID) error {
	end := c.step("decide")
	if c.Bug == TwinLetsGo {
		abort := &catalog.Decide{Intent: &catalog.Intent{Action: catalog.Action_ABORT, Sequence: catalog.FirstSequence}}
		_, _ = c.running.relay(&catalog.Command{Id: id[:], Op: &catalog.Command_Decide{Decide: abort}})
	}
	err := c.running.decide(id, catalog.FirstSequence, false)
	end()
	c.countCut(err, "decision")
	return err
}

func (c *cluster) countCut(err error, step string) {
	if err != nil && slices.Contains(c.weather.muted[:], true) {
		c.Counts["groups: link cut at the "+step]++
	}
}

func (c *cluster) Abandon(id vault.BackupID) {
	c.spawn(c.node, func(t *task) { _, _ = t.propose(catalog.ToAbandon(id)) })
}

func (c *cluster) Wrap(_ context.Context, _ vault.BackupID, ids []vault.BackupID, _ []vault.BackupKey) ([]*catalog.Wrap, error) {
	end := c.step("wrap")
	wraps, err := call(c.running, c.node.cell.anyNode(), func(t *task) ([]*catalog.Wrap, error) { return t.wrapGroup(c.id, ids), nil })
	end()
	return wraps, err
}

func (t *task) wrapGroup(id vault.BackupID, members []vault.BackupID) (wraps []*catalog.Wrap) {
	secret := uint64(catalog.SecretPrefix(id))<<32 | t.unique()
	for _, member := range members {
		wraps = append(wraps, t.writeShards(member, secret))
	}
	return wraps
}

func (c *cluster) Join(_ context.Context, open *catalog.Command, _ []vault.BackupKey) (*catalog.Upload, []*catalog.Wrap, error) {
	type joined struct {
		group *catalog.Upload
		wraps []*catalog.Wrap
	}
	var ids []vault.BackupID
	for _, member := range open.GetOpenGroup().Members {
		ids = append(ids, vault.BackupID(member.Id))
	}
	end := c.step("join")
	if c.now < stormFor && (c.chance(0.05) || c.Night && c.id.Home() == 0 && c.chance(0.5)) {
		c.running.sleep(c.upTo(slowJoin))
	}
	reply, err := call(c.running, c.node.cell.twin().anyNode(), func(t *task) (reply joined, _ error) {
		if t.Bug == ShardsBeforeOpening {
			reply.wraps = t.wrapGroup(c.id, ids)
		}
		raw, err := t.propose(open)
		if reply.group = decodeUpload(raw); err == nil && reply.wraps == nil {
			reply.wraps = t.wrapGroup(c.id, ids)
		}
		return reply, err
	})
	end()
	if c.countCut(err, "join"); err != nil {
		return nil, nil, err
	}
	if c.node.twinEpoch = vault.Cycle(reply.group.Epoch); c.node.twinEpoch > c.guess {
		c.Counts["groups: epoch guessed low"]++
	}
	if c.Bug == ParentAssumed || c.Bug == TwinsPinAssumed {
		withAskedParents(reply.group, open)
	}
	return reply.group, reply.wraps, nil
}

func (c *cluster) NewPack() vault.PackID {
	id := c.newPack()
	c.packsOf[id] = c.id
	return id
}

func (c *cluster) Store(_ context.Context, id vault.PackID, chunks []pack.Chunk) (vault.Cycles, error) {
	contents := make([]content, len(chunks))
	for i, chunk := range chunks {
		contents[i] = contentOf(chunk.Sealed)
	}
	end := c.step("store")
	liveAfter, err := c.running.storePack(id, contents)
	if end(); c.Bug == PackTrusted {
		liveAfter = vault.Cycles{math.MaxUint32, math.MaxUint32}
	}
	return liveAfter, err
}

func (c *cluster) Claim(_ context.Context, refs refset.Set, epochs vault.Cycles) refset.Set {
	if at := c.id.Home().Other(); epochs[at] == math.MaxUint32 {
		epochs[at] = c.guess
	}
	for id := range refs {
		if c.packsOf[id] == c.id {
			c.Counts["groups: own pack claimed"]++
		}
	}
	end := c.step("claim")
	missed := c.running.tryClaim(refs, epochs)
	end()
	return missed
}

func (c *cluster) Epochs() (epochs vault.Cycles) {
	c.guess = c.node.twinEpoch
	if epochs = c.node.epochs(); c.Bug == GuessTrusted {
		epochs[c.id.Home().Other()] = math.MaxUint32 // Claim puts the guess back
	}
	return epochs
}

func (n *node) epochs() (epochs vault.Cycles) {
	epochs[n.cell.site], epochs[n.cell.site.Other()] = catalog.Epoch(n.state), n.twinEpoch
	return epochs
}

// indexAnswers waits for the index, which is sometimes out of reach.
func (c *cluster) indexAnswers() bool {
	c.running.sleep(c.upTo(10 * time.Millisecond))
	return !c.chance(c.weather.late)
}

func (c *cluster) Lookup(_ context.Context, ids []vault.ChunkID) []vault.Ref {
	refs, answers := make([]vault.Ref, len(ids)), c.indexAnswers()
	for i := 0; answers && i < len(ids); i++ {
		refs[i] = c.index[contentOf(ids[i][:])]
	}
	return refs
}

func (c *cluster) Publish(_ context.Context, ids []vault.ChunkID, refs, stale []vault.Ref) []vault.Ref {
	end := c.step("publish")
	winners, answers := slices.Clone(refs), c.indexAnswers()
	for i := 0; answers && i < len(ids); i++ {
		chunk := contentOf(ids[i][:])
		switch first := c.index[chunk]; {
		case first.IsZero():
			c.index[chunk] = refs[i]
		case first == stale[i]:
			c.Counts["groups: stale index entries replaced"]++
			c.index[chunk] = refs[i]
		default:
			winners[i] = first
			if rival, ok := c.packsOf[first.Pack]; ok && rival.Home() == c.id.Home() {
				c.Counts["groups: races lost within a site"]++
			} else if ok {
				c.Counts["groups: races lost to the other site"]++
			}
		}
	}
	end()
	return winners
}

func (c *cluster) Drop(_ context.Context, ids []vault.ChunkID, refs []vault.Ref) {
	for i, id := range ids {
		if chunk := contentOf(id[:]); c.index[chunk] == refs[i] {
			delete(c.index, chunk)
		}
	}
}

func (c content) chunk() (chunk pack.Chunk) {
	chunk.Sealed = binary.BigEndian.AppendUint64(nil, uint64(c))
	copy(chunk.ID[:], chunk.Sealed)
	return chunk
}

// contentOf reads a chunk's ID, or its bytes.
func contentOf(raw []byte) content { return content(binary.BigEndian.Uint64(raw)) }
