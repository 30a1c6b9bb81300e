package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/compare"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/twin"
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
		return g.commitAgain(ctx, from, vault.BackupID(request.Upload))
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
	terms, err := g.Objects.Terms(ctx, from, u.Upload, request.Manifest.GetObject())
	if err != nil {
		return nil, err
	}
	commit, parentRefs, err := g.makeDurable(ctx, u, request)
	if vault.KindOf(err) == vault.Denied {
		err = g.Twin.UnlessBehind(ctx, u.Upload, err)
	}
	if err != nil {
		return nil, g.unlessRoomComes(ctx, u.ID(), vault.Busy, vault.NoEffect(err))
	}
	charged := quota.Backup{Upload: u.Upload, Refs: commit.Refs, ParentRefs: parentRefs, ManifestBytes: request.Manifest.SizeVT()}
	charged.Completes = commit.Object.Completes()
	if u.Alone {
		commit.Ticket = ticket()
		return g.park(ctx, from, request, commit, charged)
	}
	if commit.Object.HasRivals() {
		defer g.limitReservation(u.id)
		if commit.Once, err = g.Objects.Judge(ctx, u.Upload, commit.Object); err != nil {
			return nil, err
		}
	} else if request.Once { // before the quota, since a repeat adds nothing
		verdict, err := g.judgeOnce(ctx, from, u, request.Manifest)
		if err != nil {
			return nil, err
		}
		if verdict.earlier != nil {
			return &api.CommitReply{Backup: verdict.earlier}, nil
		}
		if verdict.parked != nil {
			return g.answerParked(ctx, from, verdict.parked)
		}
		commit.Once = verdict.condition
	} else {
		commit.Waived |= catalog.AnyName
	}
	if commit.Charge, err = g.Quotas.Charge(ctx, charged); err != nil {
		return nil, g.unlessRoomComes(ctx, u.ID(), vault.Busy, vault.NoEffect(err))
	}
	commit.Waived |= catalog.QuotaWaiver(commit.Charge)
	commit.Ticket, commit.Caller, commit.Terms = ticket(), from, terms
	backup, err := g.Twin.Commit(ctx, u.Upload, commit)
	if err != nil {
		return nil, err
	}
	g.sessions.Remove(u.id)
	return &api.CommitReply{Backup: backup}, g.confirmAgain(ctx, u.id, began)
}

// commitAgain answers a commit whose upload has ended, perhaps by this very commit.
func (g *Gateway) commitAgain(ctx context.Context, from *vault.Identity, id vault.BackupID) (*api.CommitReply, error) {
	if parked := g.shownParked(id); parked != nil {
		return g.answerParked(ctx, from, parked)
	}
	backup, err := g.Twin.Outcome(ctx, id)
	if err != nil {
		return nil, err
	}
	if backup.Source != "" && !from.Owns(backup.Source) {
		return nil, vault.Errorf(vault.Denied, "backup %s belongs to another source", id)
	}
	return &api.CommitReply{Backup: backup}, g.confirmAgain(ctx, id, time.Time{})
}

// makeDurable brings about all that a commit's record relies on: the root chunk,
// the key's shards, and at both sites a hold on every ref that the tree reaches, and word that it can be read.
// It completes the manifest's root.
func (g *Gateway) makeDurable(
	ctx context.Context, u *upload, request *api.CommitRequest,
) (commit twin.Commit, parentRefs refset.Set, err error) {
	manifest := request.Manifest
	if err := cmp.Or(checkManifest(manifest), manifest.GetObject().Check(u.Source)); err != nil {
		return commit, nil, err
	}
	joined, err := g.join(ctx, u)
	if err != nil {
		return commit, nil, err
	}
	root, err := g.takeRoot(ctx, u, request)
	if err != nil {
		return commit, nil, err
	}
	key := keys.NewKey()
	writing := g.writeKey(u, &key)
	rights, err := g.grants.Rights(g.Twin, u.id, request.Grants, joined)
	if err != nil {
		return commit, nil, err
	}
	series, strand := g.Keys.Series(u.Source, manifest, g.Clock.Now())
	filters := g.Keys.Filters(u.Source, manifest, g.Clock.Now())
	var compared catalog.Comparison
	summary, err := g.survey(ctx, u, root, rights, func(sound tree.Surveyed) (err error) {
		if !request.Once && manifest.Object == nil {
			compared, err = g.comparer.Compare(ctx, compare.Newcomer{
				Surveyed: sound, Source: u.Source, Series: series, Manifest: manifest, Filters: filters,
				Deserted: request.Deserted, Incomplete: request.Incomplete,
			})
		}
		return err
	})
	if err != nil {
		return commit, nil, err
	}
	unheld, err := rights.Unheld(summary.Refs)
	if err != nil {
		return commit, nil, err
	}
	word := g.claimsOf(u).Confirm(summary.Refs, site.CallTimeout) // but for a root that is being stored just now
	wraps, err := writing.Wait(ctx)
	if err != nil {
		return commit, nil, err
	}
	if root.flush != nil {
		liveAfter, err := root.flush.Wait(ctx)
		if err != nil {
			return commit, nil, err
		}
		root.Ref = root.flush.Refs[0]
		summary.Refs.Add(root.Ref)
		if !liveAfter.AtLeast(joined.Epochs) {
			unheld.Add(root.Ref)
		}
	}
	if err := g.claimAll(ctx, u, unheld, joined.Epochs); err != nil {
		return commit, nil, err
	}
	if err := g.awaitReadable(ctx, u, word, manifest.IsStream() && manifest.Image == nil); err != nil {
		return commit, nil, err
	}
	manifest.Root = root.Append(nil)
	plain, err := manifest.MarshalVT()
	return twin.Commit{
		Series: series, Strand: strand, Filters: filters, HasMounts: compare.HasMounts(manifest), Compared: compared,
		Refs: summary.Refs, Repeats: summary.Repeats, LogicalBytes: summary.LogicalBytes, Files: summary.Files,
		Wraps: wraps, SealedManifest: keys.Seal(&key, u.id, plain), NameHash: g.Keys.StreamHash(u.Source, manifest),
		Incomplete: request.Incomplete, AllowEmpty: request.AllowEmpty, Stream: manifest.IsStream(), Scan: twin.ScanOf(manifest),
		Object: manifest.Object,
	}, rights.parent, err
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
