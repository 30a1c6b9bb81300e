package sim

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/node/gateway"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// This file restates the order of steps in packages gateway and claim, and in twin's uploads.

// longestLag is how many changes a replica in a harsh run may be behind.
const longestLag = 100

// content stands for a chunk's bytes.
type content int

// stored is a chunk on a site's disks, with the index of the log at which it was last written.
type stored struct {
	content
	begun uint64
}

// tree is what a backup is made of.
type tree map[content]vault.Ref

func (tr tree) refs() refset.Set {
	refs := refset.Set{}
	for _, ref := range tr {
		refs.Add(ref)
	}
	return refs
}

type session struct {
	checkpoints uint32
	joined      twin.Joined
}

// granted is the answer to a query or a put.
type granted struct {
	tree  tree
	grant []byte
}

var errMissed = vault.Errorf(vault.Unavailable, "chunks that the upload relies on are no longer stored")

func decodeUpload(raw []byte) *catalog.Upload {
	u := new(catalog.Upload)
	must(0, u.UnmarshalVT(raw))
	return u
}

func (t *task) begin(id vault.BackupID, asked *catalog.Upload) (*catalog.Upload, error) {
	if _, err := t.propose(&catalog.Command{Id: id[:], Op: &catalog.Command_Begin{Begin: &catalog.Begin{Upload: asked}}}); err != nil {
		return nil, err
	}
	u, err := find(t, id, catalog.GetUpload)
	if err == nil {
		t.spawn(t.node, func(t *task) { _, _ = t.join(u) }) // later calls join too
	}
	return u, err
}

// relay logs commands at the twin, one call each, and stops at the first error.
func (t *task) relay(commands ...*catalog.Command) (result []byte, err error) {
	for _, command := range commands {
		if result, err = call(t, t.node.cell.twin().anyNode(), func(t *task) ([]byte, error) { return t.propose(command) }); err != nil {
			break
		}
	}
	return result, err
}

func (t *task) join(u *catalog.Upload) (joined twin.Joined, _ error) {
	if s, ok := t.node.sessions[u.ID()]; ok && s.checkpoints == u.Checkpoints {
		return s.joined, nil
	}
	for commands := []*catalog.Command{catalog.ToJoin(u)}; len(commands) > 0; {
		raw, err := t.relay(commands...)
		if err != nil {
			return joined, err
		}
		there, home := decodeUpload(raw), t.node.cell.site
		if there.Checkpoints > u.Checkpoints {
			return joined, catalog.StaleCheckpoint(u.ID())
		}
		if there.Checkpoints == u.Checkpoints {
			joined.ParentPinned = len(u.Parent) > 0 && len(there.Parent) > 0
			joined.Epochs[home], joined.Epochs[home.Other()] = vault.Cycle(u.Epoch), vault.Cycle(there.Epoch)
			t.node.sessions[u.ID()] = session{u.Checkpoints, joined}
			return joined, nil
		}
		commands = catalog.ToCheckpoint(t.view(), u.ID(), there.Checkpoints+1)
	}
	return joined, catalog.NoSuchUpload(u.ID())
}

func (t *task) joinedUpload(id vault.BackupID) (u *catalog.Upload, joined twin.Joined, err error) {
	if u, err = find(t, id, catalog.GetUpload); err == nil {
		joined, err = t.join(u)
	}
	return u, joined, err
}

// claim returns the refs that either site lacks (R10).
func (t *task) claim(refs refset.Set, epochs vault.Cycles) (refset.Set, error) {
	missed, shares := refset.Set{}, refs.ByCell()
	for s, cells := range t.cells {
		for _, c := range cells {
			if len(shares[c.id]) == 0 {
				continue
			}
			some, err := call(t, c.anyNode(), func(t *task) (refset.Set, error) { return t.answerClaim(shares[c.id], epochs[s]) })
			if err != nil {
				return nil, err
			}
			missed.Merge(some)
		}
	}
	return missed, nil
}

func (t *task) answerClaim(refs refset.Set, epoch vault.Cycle) (refset.Set, error) {
	state := t.view()
	if past := t.node.cell.past; len(past) > 0 {
		state = pick(t.world, past[max(0, len(past)-longestLag):]...)
	}
	view := func(read func(kv.Reader)) { read(state) }
	v := claim.Judge(view, refs, epoch)
	if v.Unsure || v.Behind {
		if err := t.barrier(); err != nil {
			return nil, err
		}
		state = t.view()
		v = claim.Judge(view, refs, epoch)
	}
	if v.Behind {
		return nil, vault.Errorf(vault.Unavailable, "cycle %d is not applied", epoch)
	}
	if len(v.Condemned) == 0 || t.Bug == NoRescue {
		return v.Missed, nil
	}
	t.Counts["rescues"]++
	result, err := t.proposePacks(&packdir.Command{Rescue: &packdir.Rescue{Refs: v.Condemned.Encode()}})
	must(0, v.Missed.MergeEncoded(result.Missed))
	return v.Missed, err
}

func (t *task) claimAll(refs refset.Set, epochs vault.Cycles) error {
	missed, err := t.claim(refs, epochs)
	if err == nil && len(missed) > 0 {
		return errMissed
	}
	return err
}

func (t *task) grant(id vault.BackupID, found tree, liveAfter vault.Cycles) granted {
	refs := found.refs()
	t.byID[id].promised = append(t.byID[id].promised, promised{refs, liveAfter})
	return granted{found, t.grants.Issue(id, refs, liveAfter)}
}

// query looks chunks up in an index that never forgets a reclaimed one.
func (t *task) query(id vault.BackupID, wanted []content) (granted, error) {
	_, joined, err := t.joinedUpload(id)
	if err != nil {
		return granted{}, err
	}
	hits := tree{}
	for _, c := range wanted {
		if ref, ok := t.index[c]; ok {
			hits[c] = ref
		}
	}
	missed, err := t.claim(hits.refs(), joined.Epochs)
	for c, ref := range hits {
		if err != nil || missed.Has(ref) {
			delete(hits, c)
		}
	}
	t.Counts["chunks claimed"] += len(hits)
	return t.grant(id, hits, joined.Epochs), nil
}

// put writes a pack to any cell. The index names its chunks before it is registered.
func (t *task) put(id vault.BackupID, sent []content) (granted, error) {
	if _, err := find(t, id, catalog.GetUpload); err != nil {
		return granted{}, err
	}
	pack, written := vault.NewPackID(pick(t.world, t.cells[0]...).id, 1, t.unique()), tree{}
	for slot, c := range sent {
		written[c] = vault.Ref{Pack: pack, Slot: uint16(slot)}
		t.index[c] = written[c]
	}
	var liveAfter vault.Cycles
	for s, cells := range t.cells {
		result, err := call(t, cells[pack.Cell()].anyNode(), func(t *task) (*packdir.Result, error) {
			if known := packdir.Get(t.view(), pack); known != nil {
				return &packdir.Result{Cycle: known.Registered}, nil
			}
			stripe := &packdir.Stripe{Nodes: []uint32{1}, DataShards: 1, Begun: t.node.index}
			for c, ref := range written {
				t.chunks[s][ref] = stored{c, max(t.chunks[s][ref].begun, stripe.Begun)}
			}
			return t.proposePacks(&packdir.Command{Register: &packdir.Register{Pack: &packdir.Pack{Id: pack[:], Slots: uint32(len(sent)), Stripe: stripe}}})
		})
		if err != nil {
			return granted{}, err
		}
		liveAfter[s] = vault.Cycle(result.Cycle)
	}
	t.Counts["chunks written"] += len(sent)
	return t.grant(id, written, liveAfter), nil
}

func (t *task) checkpoint(id vault.BackupID, grants [][]byte) error {
	u, joined, err := t.joinedUpload(id)
	if err != nil {
		return err
	}
	safe, stale, err := t.grants.Redeem(id, grants, joined.Epochs)
	if must(0, err); len(stale) > 0 {
		t.Counts["stale grants claimed again"]++
	}
	if err := t.claimAll(stale, joined.Epochs); err != nil {
		return err
	}
	safe.Merge(stale)
	raw, err := t.propose(catalog.CheckpointCommands(id, u.Checkpoints+1, t.unique(), safe.EncodeParts(t.partBytes))...)
	if err == nil {
		t.Counts["checkpoints"]++
		_, err = t.join(decodeUpload(raw))
	}
	return err
}

func (t *task) commit(id vault.BackupID, refs refset.Set, grants [][]byte) error {
	u, joined, err := t.joinedUpload(id)
	if vault.KindOf(err) == vault.NotFound {
		return t.committed(id)
	} else if err != nil {
		return err
	}
	held, stale, err := t.grants.Redeem(id, grants, joined.Epochs)
	pins := catalog.Pinned(t.view(), id)
	if must(0, err); pins == nil {
		return vault.Busy
	}
	unheld, err := gateway.NewRights(held, stale, must(catalog.Union(pins.Parent)), must(catalog.Union(pins.Checkpoints)), joined).Unheld(refs)
	if err != nil {
		if t.barrier() != nil || catalog.GetUpload(t.view(), id) == nil || catalog.GetUpload(t.view(), id).Checkpoints != u.Checkpoints {
			return catalog.StaleCheckpoint(id)
		}
		return err
	}
	if err := t.claimAll(unheld, joined.Epochs); err != nil {
		return err
	}
	b := &catalog.Backup{Files: 1}
	for _, cells := range t.cells {
		wrap, err := call(t, cells[id.Cell()].anyNode(), func(t *task) (*catalog.Wrap, error) { return t.writeShards(id, t.unique()), nil })
		if b.Wraps = append(b.Wraps, wrap); err != nil {
			return err
		}
	}
	var dated catalog.Intent
	if err := t.stamp(&dated); err != nil {
		return err
	}
	b.Created, b.Keep, b.Lock = dated.Date, catalog.NewPeriod(dated.Date, u.Keep), catalog.NewPeriod(dated.Date, u.Lock)
	ahead, parts := catalog.Staged(id, t.unique(), refs.EncodeParts(t.partBytes))
	record := &catalog.Commit{Backup: b, Refs: parts, Checkpoints: u.Checkpoints}
	if _, err := t.propose(append(ahead, &catalog.Command{Id: id[:], Op: &catalog.Command_Commit{Commit: record}})...); err != nil {
		return err
	}
	return t.committed(id)
}

func (t *task) committed(id vault.BackupID) error {
	b, err := find(t, id, catalog.GetBackup)
	if err != nil || !b.Unconfirmed {
		return err
	}
	err = t.decide(id, catalog.FirstSequence, false)
	switch {
	case err == nil, t.Bug == EarlyAck:
		return nil
	default:
		return vault.Rekind(vault.Unknown, err)
	}
}
