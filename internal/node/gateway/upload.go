package gateway

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

const (
	// renewsPerTimeout leaves room for several renewals to fail.
	renewsPerTimeout = 5
	// longestRenewal bounds how long an upload can keep a cleanup cycle waiting.
	longestRenewal = 3 * time.Second
	// checkpointBytes is about what a checkpoint of nothing leaves in the catalog.
	checkpointBytes = 64
)

type opener = func(context.Context, *vault.Identity, *api.BeginRequest) (*api.BeginReply, error)

// withMounts adds the mounts that a backup should expect to the answer of its Hello or Begin.
func (g *Gateway) withMounts(open opener) opener {
	return func(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
		if request.Outline != nil {
			if err := checkManifest(request.Outline); err != nil {
				return nil, err
			}
		}
		reply, err := open(ctx, from, request)
		if err == nil {
			err = g.comparer.TellMounts(ctx, request, reply)
		}
		if err != nil {
			return nil, err
		}
		return reply, nil
	}
}

func (g *Gateway) begin(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
	if err := g.admitEntry(from, request); err != nil {
		return nil, err
	}
	g.cellmates.Promises(0) // so that they have answered by the end
	// The parent's key is fetched while the log is written.
	var parent *catalog.Backup
	var parentKey keys.Reading
	if from.Owns(request.Source) && !request.NoParent {
		if parent = g.comparer.Parent(ctx, request, request.Park && g.Twin.TwinAway(ctx)); parent != nil {
			parentKey = g.Keys.StartRead(parent)
		}
	}
	record, err := g.Twin.Begin(ctx, from, request, parent.GetId())
	if err != nil {
		return nil, vault.NoEffect(err)
	}
	g.Committer.ExpectNoMore(request.Source)
	u := &upload{record, newSession(), vault.BackupID(record.Id)}
	current := g.Peers.Map()
	reply := &api.BeginReply{
		Upload:     record.Id,
		RenewEvery: min(current.Settings.UploadTimeout/renewsPerTimeout, int64(longestRenewal)),
		MapVersion: g.MapVersion(),
		Promises:   g.cellmates.Promises(0),
	}
	g.Log.View(func(state rsm.Reader) { reply.Ticket = g.Twin.TicketFor(state, record.Id) })
	g.Log.View(func(state rsm.Reader) { reply.CutOff = catalog.LastCutOff(state) })
	go g.joinSoon(u)
	if len(record.Parent) > 0 && !bytes.Equal(record.Parent, parent.GetId()) {
		if parent, _ = g.Twin.Backup(ctx, vault.BackupID(record.Parent)); parent != nil {
			parentKey = g.Keys.StartRead(parent)
		}
	}
	// A parent only saves work, so the upload goes on without one that cannot be opened.
	if len(record.Parent) > 0 && parent != nil {
		manifest, err := parentKey.Manifest(ctx)
		if err == nil {
			u.parentRoot, err = vault.ParsePointer(manifest.Root)
		}
		var shunned []byte
		if err == nil {
			shunned, err = g.notToInherit(ctx, u, parent.ID(), manifest, request.Stream)
		}
		if err == nil {
			reply.Parent, reply.ParentManifest, reply.Duplicates = record.Parent, manifest, shunned
		}
	}
	u.noteVisit(ctx)
	g.sessions.Add(u.id, u.session)
	return reply, nil
}

// admitEntry holds what a Begin or its withdrawal will log against the source's quota.
func (g *Gateway) admitEntry(from *vault.Identity, request *api.BeginRequest) error {
	if !from.Owns(request.Source) {
		return nil // it will be refused, and must not count against that source
	}
	if request.Nonce == 0 { // so that the upload gets the ID that is counted
		request.Nonce, request.AskedAt = rand.Uint64()|1, g.Clock.Now().UnixMilli()
	}
	return g.Quotas.AdmitEntry(twin.UploadFor(from, g.Twin.UploadID(request), request), 0)
}

func (g *Gateway) renew(ctx context.Context, from *vault.Identity, request *api.RenewRequest) (*api.RenewReply, error) {
	u, err := g.upload(ctx, from, request.Upload)
	if err != nil {
		return nil, err
	}
	if request.Checkpoint {
		return &api.RenewReply{}, vault.NoEffect(g.checkpoint(ctx, u, request.Grants))
	}
	wanted, err := g.Twin.Touch(ctx, u.id)
	return &api.RenewReply{CheckpointWanted: wanted}, vault.NoEffect(err)
}

func (g *Gateway) checkpoint(ctx context.Context, u *upload, grants [][]byte) error {
	size := 0
	for _, grant := range grants {
		size += len(grant)
	}
	if err := g.Quotas.AdmitEntry(u.Upload, size+checkpointBytes); err != nil {
		return err
	}
	joined, err := g.join(ctx, u)
	if err != nil {
		return err
	}
	return g.grants.Checkpoint(ctx, g.Twin, u.Upload, grants, joined.Epochs, g.Clock.Now().UnixMilli(), func(stale refset.Set) error {
		return g.claimAll(ctx, u, stale, joined.Epochs)
	})
}

// claimAll claims refs that the upload cannot do without. A miss is final, so its error is none that a client waits out.
func (g *Gateway) claimAll(ctx context.Context, u *upload, refs refset.Set, epochs vault.Cycles) error {
	if len(refs) == 0 {
		return nil
	}
	missed, err := g.claimsOf(u).Claim(ctx, refs, epochs)
	if err != nil || len(missed) == 0 {
		return vault.NoEffect(err)
	}
	g.disownParent(ctx, u, missed)
	return vault.Errorf(vault.Stale, "upload %s: %d chunks that it relies on are no longer stored; back up again", u.id, missed.Len())
}

// disownParent marks the parent damaged if it has lost chunks, so that the next backup sends them again.
func (g *Gateway) disownParent(ctx context.Context, u *upload, missed refset.Set) {
	if len(u.Parent) == 0 {
		return
	}
	parent, err := g.Twin.Backup(ctx, vault.BackupID(u.Parent))
	if err != nil {
		return
	}
	if refs, err := g.Twin.Refs(parent.ID()); err == nil && missed.Without(refs).Len() < missed.Len() {
		if _, err := g.Log.Propose(ctx, rsm.Catalog, catalog.DamageCommand(parent, true)); err != nil {
			g.Logger.Warn("a damaged backup could not be marked", "backup", parent.ID(), "error", err)
		}
	}
}

func (g *Gateway) abort(ctx context.Context, from *vault.Identity, request *api.AbortRequest) (*api.Empty, error) {
	if request.Unanswered != nil {
		if err := g.admitEntry(from, request.Unanswered); err != nil {
			return nil, err
		}
		return &api.Empty{}, g.Twin.Withdraw(ctx, from, request.Unanswered)
	}
	u, err := g.upload(ctx, from, request.Upload)
	if vault.KindOf(err) == vault.NotFound {
		return &api.Empty{}, nil
	}
	if err != nil {
		return nil, err
	}
	g.sessions.Remove(u.id)
	return &api.Empty{}, g.Twin.Abort(ctx, u.id)
}
