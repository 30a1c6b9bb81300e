package sim

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// This file restates the order in which the gateway takes an upload of its own through twin.Steps and claim.Answer.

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
	u, err := t.steps().OpenUpload(ctx, id, &catalog.Begin{Upload: asked})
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

func (t *task) join(u *catalog.Upload) (twin.Joined, error) {
	if s, ok := t.node.sessions[u.ID()]; ok && s.checkpoints == u.Checkpoints {
		return s.joined, nil
	}
	joined, err := t.steps().Join(ctx, u)
	if err == nil {
		t.node.sessions[u.ID()] = session{u.Checkpoints, joined}
	}
	return joined, err
}

func (t *task) joinedUpload(id vault.BackupID) (u *catalog.Upload, joined twin.Joined, err error) {
	if u, err = t.steps().Upload(ctx, id); err == nil {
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
	log := &replica{t: t}
	if past := t.node.cell.past; len(past) > 0 {
		log.old = pick(t.world, past[max(0, len(past)-longestLag):]...)
	}
	return claim.Answer(ctx, rescuer{log}, nil, refs, epoch)
}

// rescuer is the log of a claim, which proposes only rescues.
type rescuer struct{ *replica }

func (r rescuer) Propose(ctx context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	if r.t.Bug == NoRescue {
		return nil, nil
	}
	r.t.Counts["rescues"]++
	return r.replica.Propose(ctx, machine, command)
}

// tryClaim returns the refs that it did not get, for whatever reason.
func (t *task) tryClaim(refs refset.Set, epochs vault.Cycles) refset.Set {
	missed, err := t.claim(refs, epochs)
	if err != nil {
		return refs.Clone()
	}
	return missed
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
	missed := t.tryClaim(hits.refs(), joined.Epochs)
	for c, ref := range hits {
		if missed.Has(ref) {
			delete(hits, c)
		}
	}
	t.Counts["chunks claimed"] += len(hits)
	return t.grant(id, hits, joined.Epochs), nil
}

// put writes a pack. The index names its chunks before it is registered.
func (t *task) put(id vault.BackupID, sent []content) (granted, error) {
	if _, err := t.steps().Upload(ctx, id); err != nil {
		return granted{}, err
	}
	pack, written := t.newPack(), tree{}
	for slot, c := range sent {
		written[c] = vault.Ref{Pack: pack, Slot: uint16(slot)}
		t.index[c] = written[c]
	}
	liveAfter, err := t.storePack(pack, sent)
	if err != nil {
		return granted{}, err
	}
	return t.grant(id, written, liveAfter), nil
}

func (w *world) newPack() vault.PackID {
	return vault.NewPackID(pick(w, w.cells[0]...).id, 1, w.unique())
}

func (t *task) storePack(id vault.PackID, contents []content) (liveAfter vault.Cycles, err error) {
	bySlot := map[uint16]content{}
	for slot, c := range contents {
		bySlot[uint16(slot)] = c
	}
	for s, cells := range t.cells {
		if liveAfter[s], err = call(t, cells[id.Cell()].anyNode(), func(t *task) (vault.Cycle, error) {
			return t.writePack(&packdir.Pack{Id: id[:], Slots: uint32(len(contents))}, bySlot)
		}); err != nil {
			return liveAfter, err
		}
	}
	t.Counts["chunks written"] += len(contents)
	return liveAfter, nil
}

// writePack stores a pack at this site, and returns the cycle after which it was live.
func (t *task) writePack(p *packdir.Pack, contents map[uint16]content) (vault.Cycle, error) {
	if known := packdir.Get(t.view(), p.PackID()); known != nil {
		return vault.Cycle(known.Registered), nil
	}
	p.Stripe = &packdir.Stripe{Nodes: []uint32{1}, DataShards: 1, Begun: t.node.index}
	for slot, c := range contents {
		disks, ref := t.chunks[t.node.cell.site], vault.Ref{Pack: p.PackID(), Slot: slot}
		disks[ref] = stored{c, max(disks[ref].begun, p.Stripe.Begun)}
	}
	result, err := t.proposePacks(&packdir.Command{Register: &packdir.Register{Pack: p}})
	return vault.Cycle(result.Cycle), err
}

func (t *task) checkpoint(id vault.BackupID, grants [][]byte) error {
	u, joined, err := t.joinedUpload(id)
	if err != nil {
		return err
	}
	err = t.grants.Checkpoint(ctx, t.steps(), u, grants, joined.Epochs, t.date(), func(stale refset.Set) error {
		t.Counts["stale grants claimed again"] += min(len(stale), 1)
		return t.claimAll(stale, joined.Epochs)
	})
	if err == nil {
		t.Counts["checkpoints"]++
	}
	return err
}

func (t *task) commit(id vault.BackupID, refs refset.Set, grants [][]byte) error {
	err := t.commitOpen(id, refs, grants)
	if vault.KindOf(err) == vault.NotFound {
		return t.outcome(id)
	}
	return err
}

func (t *task) commitOpen(id vault.BackupID, refs refset.Set, grants [][]byte) error {
	u, joined, err := t.joinedUpload(id)
	if err != nil {
		return err
	}
	rights, err := t.grants.Rights(t.steps(), id, grants, joined)
	if err != nil {
		return err
	}
	unheld, err := rights.Unheld(refs)
	if err != nil {
		return t.steps().UnlessBehind(ctx, u, err)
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
	_, err = t.steps().LogCommit(ctx, id, &catalog.Commit{Backup: b, Checkpoints: u.Checkpoints}, refs.EncodeParts(t.partBytes))
	return err
}

func (t *task) outcome(id vault.BackupID) error {
	_, err := t.steps().Outcome(ctx, id)
	return err
}
