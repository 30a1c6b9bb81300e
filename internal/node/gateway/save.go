package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// save fails as NotFound only if the backup was not made and never will be, and as Stale if it needs an upload of its own.
func (g *Gateway) save(ctx context.Context, from *vault.Identity, request *api.SaveRequest) (*api.CommitReply, error) {
	id, alone, err := g.Twin.Admit(ctx, from, request.Begin)
	if err != nil {
		return nil, err
	}
	b := &saving{gateway: g, request: request, Candidate: commit.Candidate{
		From: from, Upload: twin.UploadFor(from, id, request.Begin), Alone: alone, Ticket: request.GetTicket,
		Manifest: request.Manifest, Deserted: request.Deserted, Incomplete: request.Incomplete, AllowEmpty: request.AllowEmpty,
		Unstored: &commit.Unstored{NoParent: request.Begin.NoParent, CutOff: request.CutOff},
	}}
	if err = b.check(ctx); err == nil {
		var reply *api.CommitReply
		if reply, err = g.Committer.Commit(ctx, &b.Candidate); reply != nil {
			b.draft.tell(reply)
			return reply, err
		}
	}
	// Another copy of the request may have got further, or the client may have withdrawn it.
	var ended bool
	if g.Log.View(func(state rsm.Reader) { ended = catalog.Ended(state, id) || catalog.GetParked(state, id) != nil }); ended {
		return g.Committer.Outcome(ctx, from, id)
	}
	return nil, g.Committer.UnlessRoomComes(ctx, id, vault.Stale, err)
}

var errNotSmall = vault.Errorf(vault.Stale, "the backup needs an upload of its own")

// saving is a Save that is being checked.
type saving struct {
	commit.Candidate
	gateway *Gateway
	request *api.SaveRequest

	// parent is nil if there is none. parentRepeats is nil unless the counts of its refs' uses are stored.
	parent        *catalog.Backup
	parentRepeats refset.Repeats
	// draft is nil if the backup keeps its parent's tree.
	draft *draft
}

// check does all that needs no company: it verifies the chunks (R1) and the tree's refs (R2, R4), and compares the tree.
func (b *saving) check(ctx context.Context) (err error) {
	g, r := b.gateway, b.request
	put := r.GetChunks()
	if err := cmp.Or(r.Ticket.Check(), checkManifest(r.Manifest), r.Manifest.GetObject().Check(b.Upload.Source), b.checkSize()); err != nil {
		return err
	}
	if r.Manifest.Object.HasRivals() || r.Manifest.Object != nil && b.Alone {
		return errNotSmall
	}
	if g.isFromOldClient(r.Manifest) { // or the upgrade was finished since its Hello, which an upload sorts out
		return errNotSmall
	}
	if b.Terms, err = g.Objects.Terms(ctx, b.From, b.Upload, r.Manifest.Object); err != nil {
		return err
	}
	if err := b.readParent(); err != nil {
		return err
	}
	if len(put.GetLengths())+len(put.GetKeys())+len(put.GetSealed()) > 0 {
		if b.Unstored.Chunks, err = g.verifyAll(ctx, b.Upload.By, put); err != nil {
			return err
		}
	}
	turn := surveyTurn{gateway: g, by: b.Upload.By}
	defer turn.leave()
	var sound tree.Surveyed
	if len(r.Tree) == 0 {
		sound, err = b.keepTree(ctx)
	} else {
		sound, err = b.surveyTree(ctx, &turn)
	}
	if err != nil {
		return err
	}
	if !b.ParentRefs.Covers(b.Summary.Refs) {
		return errForeignRefs
	}
	if b.Unstored.Bytes = len(put.GetSealed()) + len(r.Tree) + api.TotalBytes(r.Nodes); !b.FitsAGroup() {
		return errNotSmall
	}
	if err := g.Quotas.Admit(b.Upload, b.Unstored.Bytes); err != nil || r.Manifest.Object != nil {
		return err
	}
	// This comes before the group, so that no other member waits for its reads.
	err = g.Committer.Compare(ctx, &b.Candidate, sound)
	if vault.KindOf(err) == vault.Failed { // this replica may lack the backup that accepted the empty folder
		return errNotSmall
	}
	return err
}

func (b *saving) checkSize() error {
	r, most := b.request, api.SaveLimitsAt(vault.LineLevel)
	fit := func(nodes [][]byte) bool { return len(nodes) <= most.Nodes && api.TotalBytes(nodes) <= most.NodeBytes }
	if len(r.Chunks.GetSealed()) > most.Bytes || len(r.Chunks.GetLengths()) > most.Chunks || !fit(r.Nodes) || !fit(r.Replaced) ||
		len(r.Tree) > api.MaxSaveTreeBytes || slices.ContainsFunc(r.Nodes, func(node []byte) bool { return len(node) > api.MaxSaveTreeBytes }) {
		return vault.Errorf(vault.Invalid, "a save holds up to %d chunks of %d bytes in all, a root and %d further nodes of %d bytes each "+
			"and %d in all, and as many replaced ones", most.Chunks, most.Bytes, most.Nodes, api.MaxSaveTreeBytes, most.NodeBytes)
	}
	// The node that answered the Hello may have heard of a new level before this one.
	if now := api.SaveLimitsAt(b.gateway.Peers.Map().Level()); len(r.Nodes) > now.Nodes {
		return errNotSmall
	}
	return nil
}

// parentOfSave returns a source's backup and its refset, which never changes.
func (g *Gateway) parentOfSave(source string, rawID []byte) (parent *catalog.Backup, refs catalog.Base, _ error) {
	id, err := vault.ID16[vault.BackupID](rawID)
	if err != nil {
		return nil, refs, err
	}
	g.Log.View(func(state rsm.Reader) {
		if parent = catalog.GetReadable(state, id); parent != nil && parent.Source == source {
			refs = parent.AsBase(state)
		}
	})
	if refs.Parts == nil {
		return nil, refs, errNotSmall
	}
	return parent, refs, nil
}

// readParent reads the parent's refset. The group sees to it that the parent stays.
func (b *saving) readParent() (err error) {
	if len(b.request.Parent) == 0 {
		return nil
	}
	if b.parent, b.Base, err = b.gateway.parentOfSave(b.Upload.Source, b.request.Parent); err != nil {
		return err
	}
	encoded := b.Base.Parts
	b.Upload.Parent = b.parent.Id
	b.ParentRoot, _ = b.gateway.grants.Vouched(b.parent.ID(), b.request.RootVoucher)
	if b.parentRepeats, err = refset.DecodeRepeats(encoded); err != nil {
		return err
	}
	b.ParentRefs, err = catalog.Union(encoded)
	return err
}

// parentTree opens the parent's key, unless a voucher has told its root.
func (b *saving) parentTree(ctx context.Context) (tree.Earlier, error) {
	if b.ParentRoot.Size == 0 {
		manifest, err := b.gateway.Manifest(ctx, b.parent)
		if err != nil {
			return tree.Earlier{}, errNotSmall
		}
		if b.ParentRoot, err = vault.ParsePointer(manifest.Root); err != nil {
			return tree.Earlier{}, err
		}
	}
	summary := tree.Summary{Refs: b.ParentRefs.Clone(), Repeats: b.parentRepeats, Files: b.parent.Files, LogicalBytes: b.parent.LogicalBytes}
	return tree.Earlier{Root: b.ParentRoot, Summary: summary}, nil
}

// keepTree is for a source in which nothing has changed.
func (b *saving) keepTree(ctx context.Context) (tree.Surveyed, error) {
	if b.parent == nil || len(b.Unstored.Chunks)+len(b.request.Nodes) > 0 {
		return tree.Surveyed{}, vault.Errorf(vault.Invalid, "a save without a root has a parent, and no chunks or nodes")
	}
	kept, err := b.parentTree(ctx)
	b.Root, b.Summary = kept.Root, kept.Summary
	return tree.Surveyed{Root: b.Root, Refs: b.Summary.Refs, Fetch: b.gateway.Chunks(packs.Backup)}, err
}

// surveyTree works out what the backup reaches. It reads only the nodes that it needs and that the request lacks.
func (b *saving) surveyTree(ctx context.Context, turn *surveyTurn) (sound tree.Surveyed, err error) {
	g, r := b.gateway, b.request
	if len(r.Nodes)+len(r.Replaced) > 0 {
		if err := turn.enter(ctx); err != nil {
			return sound, err
		}
	}
	parsed, err := tree.ParseDraft(append(slices.Clip(r.Nodes), r.Tree), r.Chunks.GetKeys())
	if err != nil {
		return sound, err
	}
	var earlier tree.Earlier
	if b.parentRepeats != nil || b.parent != nil && len(r.Replaced) > 0 {
		if earlier, err = b.parentTree(ctx); err != nil {
			return sound, err
		}
		parsed.Prove(earlier.Root, r.Replaced, g.codec.Key)
	}
	vet := vetBy(b.ParentRefs.Has)
	sound, err = parsed.Survey(ctx, vet, earlier, func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		if err := turn.enter(ctx); err != nil {
			return nil, err
		}
		return g.vettedChunks(vet)(ctx, pointers)
	})
	if err != nil {
		return sound, vault.NoEffect(err)
	}
	g.dropIdleRepeats(&parsed.Summary)
	b.draft = &draft{Draft: parsed, codec: g.codec}
	b.Unstored.Tree, b.Summary = b.draft, parsed.Summary
	return sound, nil
}
