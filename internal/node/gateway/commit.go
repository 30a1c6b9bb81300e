package gateway

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// maxManifestBytes bounds a backup's paths and labels, which go through the log.
const maxManifestBytes = 64 << 10

// maxNamedBytes bounds one of those paths. A case looks under each of its folders.
const maxNamedBytes = 4096

func checkManifest(manifest *api.Manifest) error {
	if size := manifest.SizeVT(); manifest == nil || size > maxManifestBytes {
		return vault.Errorf(vault.Invalid, "the backup's paths and labels take %d bytes; the limit is %d", size, maxManifestBytes)
	}
	for _, path := range manifest.Paths {
		if len(path) > maxNamedBytes {
			return vault.Errorf(vault.Invalid, "a path that the backup names takes %d bytes; the limit is %d", len(path), maxNamedBytes)
		}
	}
	return nil
}

// commit fails as NotFound only if the upload has made no backup and never will (R5).
func (g *Gateway) commit(ctx context.Context, from *vault.Identity, request *api.CommitRequest) (*api.CommitReply, error) {
	reply, err := g.commitOpen(ctx, from, request)
	// Any step may be the first to find the upload gone: the twin can know of a commit before this replica does.
	if vault.KindOf(err) == vault.NotFound {
		reply, err = g.Committer.Outcome(ctx, from, vault.BackupID(request.Upload))
	}
	if err == nil && request.Past != nil {
		err = g.Imports.Admitted(ctx, from, vault.BackupID(request.Upload), request.Past)
	}
	return reply, err
}

func (g *Gateway) commitOpen(ctx context.Context, from *vault.Identity, request *api.CommitRequest) (*api.CommitReply, error) {
	u, err := g.upload(ctx, from, request.Upload)
	if err == nil {
		err = request.Ticket.Check()
	}
	if err != nil {
		return nil, err
	}
	began := time.Now()
	working, done := context.WithCancel(ctx)
	defer done()
	ticket := g.Twin.KeepFresh(working, request.Ticket)
	terms, err := g.terms(ctx, from, u.Upload, request)
	if err != nil {
		return nil, err
	}
	b, err := g.makeDurable(ctx, u, request)
	if err == nil && request.Past != nil {
		err = g.Imports.Reserve(ctx, u.Upload)
	}
	if vault.KindOf(err) == vault.Denied {
		err = g.Twin.UnlessBehind(ctx, u.Upload, err)
	}
	if err != nil {
		return nil, g.Committer.UnlessRoomComes(ctx, u.ID(), vault.Busy, vault.NoEffect(err))
	}
	b.From, b.Ticket, b.Terms, b.Stored.Began = from, ticket, terms, began
	if b.HasRivals() && !u.Alone {
		defer g.limitReservation(u.id)
	}
	reply, err := g.Committer.Commit(ctx, b)
	if bytes.Equal(reply.GetBackup().GetId(), u.Id) {
		g.sessions.Remove(u.id)
	}
	return reply, err
}

// makeDurable brings about all that a commit's record relies on: the root chunk,
// the key's shards, and at both sites a hold on every ref that the tree reaches, and word that it can be read.
func (g *Gateway) makeDurable(ctx context.Context, u *upload, request *api.CommitRequest) (*commit.Candidate, error) {
	manifest := request.Manifest
	if err := cmp.Or(checkManifest(manifest), manifest.GetObject().Check(u.Source)); err != nil {
		return nil, err
	}
	// An import has its first manifest. Only an upload that began at level 3 keeps its source, and its client then got that map.
	if request.Past == nil && u.KeepsSource && g.isFromOldClient(manifest) {
		return nil, errOldClient
	}
	joined, err := g.join(ctx, u)
	if err != nil {
		return nil, err
	}
	root, err := g.takeRoot(ctx, u, request)
	if err != nil {
		return nil, err
	}
	key := keys.NewKey()
	writing := g.writeKey(u, &key)
	rights, err := g.grants.Rights(g.Twin, u.id, request.Grants, joined)
	if err != nil {
		return nil, err
	}
	b := &commit.Candidate{
		Upload: u.Upload, Alone: u.Alone, ParentRefs: rights.parent,
		Manifest: manifest, Deserted: request.Deserted, Incomplete: request.Incomplete, AllowEmpty: request.AllowEmpty, Once: request.Once,
		Past: request.Past,
	}
	summary, err := g.survey(ctx, u, root, rights, func(sound tree.Surveyed, summary tree.Summary) error {
		b.Summary = summary
		return g.Committer.Compare(ctx, b, sound)
	})
	if err != nil {
		return nil, err
	}
	unheld, err := rights.Unheld(summary.Refs)
	if err != nil {
		return nil, err
	}
	word := g.claimsOf(u).Confirm(summary.Refs, site.CallTimeout) // but for a root that is being stored just now
	wraps, err := writing.Wait(ctx)
	if err != nil {
		return nil, err
	}
	if root.flush != nil {
		liveAfter, err := root.flush.Wait(ctx)
		if err != nil {
			return nil, err
		}
		root.Ref = root.flush.Refs[0]
		summary.Refs.Add(root.Ref)
		if !liveAfter.AtLeast(joined.Epochs) {
			unheld.Add(root.Ref)
		}
	}
	if err := g.claimAll(ctx, u, unheld, joined.Epochs); err != nil {
		return nil, err
	}
	if err := g.awaitReadable(ctx, u, word, manifest.IsStream() && manifest.Image == nil); err != nil {
		return nil, err
	}
	b.Root, b.Summary, b.Stored = root.Pointer, summary, &commit.Stored{Key: key, Wraps: wraps}
	return b, nil
}

// treeRoot is a tree's root. One that came with the commit has its bytes, and no ref until it is flushed.
type treeRoot struct {
	vault.Pointer
	sealed []byte // opened, it could take megabytes while the commit waits for its turn
	flush  *packs.Pending
}

func (g *Gateway) takeRoot(ctx context.Context, u *upload, request *api.CommitRequest) (root treeRoot, err error) {
	if root.Pointer, err = vault.ParsePointer(request.Manifest.GetRoot()); err != nil {
		return root, err
	}
	if root.Ref.IsZero() == (len(request.SealedRoot) == 0) {
		return root, vault.Errorf(vault.Invalid, "a commit gives either its root's ref or its bytes")
	}
	if !root.Ref.IsZero() {
		return root, nil
	}
	root.sealed = request.SealedRoot
	if err := g.verify(ctx, u.By, []pack.Chunk{{Sealed: root.sealed}}, root.Key[:]); err != nil {
		return root, err
	}
	if err := g.Quotas.Admit(u.Upload, len(request.SealedRoot)); err != nil {
		return root, err
	}
	root.flush, err = g.append(storing{urgent: u.Replaces != nil, alone: u.Alone}, []pack.Chunk{{Sealed: request.SealedRoot}})
	return root, err
}
