package cases

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

const (
	touchesPerTimeout = 5
	abortTimeout      = 2 * time.Second
	// maxCopies is how often one call starts again after an interruption.
	maxCopies = 3
)

var errNoSuchPath = errors.New("no such path")

func (s *service) passToHome(ctx context.Context, from *vault.Identity, request *api.RedactRequest) (*api.ChangeReply, error) {
	home, err := s.Twin.HomeOf(request.Backup, request.Ticket)
	if err == nil {
		_, err = s.checkScope(request.Paths, request.Links)
	}
	if err != nil {
		return nil, err
	}
	request.Caller = api.CallerOf(from)
	return redactCall.Call(ctx, home, request)
}

// redact runs at the backup's home. A repeat, on any node, goes on from what the log shows.
func (s *service) redact(ctx context.Context, _ *vault.Identity, request *api.RedactRequest) (*api.ChangeReply, error) {
	in, err := s.checkScope(request.Paths, request.Links)
	if err != nil {
		return nil, err
	}
	return s.redactIn(ctx, in, request)
}

func (s *service) redactIn(ctx context.Context, in scope, request *api.RedactRequest) (*api.ChangeReply, error) {
	id, err := vault.ID16[vault.BackupID](request.Backup)
	if err != nil {
		return nil, err
	}
	if err := request.Ticket.Check(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticket := s.Twin.KeepFresh(ctx, request.Ticket) // a large tree may take longer than a ticket lasts
	for range maxCopies {
		if reply, err := s.swap(ctx, id, in, request, ticket); !errors.Is(err, twin.ErrCopyLost) {
			return reply, err
		}
	}
	return nil, vault.Errorf(vault.Unavailable, "the redaction of backup %s keeps being interrupted", id)
}

// swap makes a copy of a backup without the paths, and asks for the erasure that puts it in the original's place.
func (s *service) swap(
	ctx context.Context, id vault.BackupID, in scope, request *api.RedactRequest, ticket func() *api.Ticket,
) (*api.ChangeReply, error) {
	protection, err := s.Twin.Protection(ctx)
	if err != nil {
		return nil, err
	}
	var original *catalog.Backup
	s.Log.View(func(r rsm.Reader) {
		if catalog.GetVerdict(r, id, request.Ticket.Request) == nil {
			original = catalog.GetBackup(r, id)
		}
	})
	erasure := &twin.Change{
		Id: request.Backup, Ticket: ticket(), Caller: request.Caller, ByOfficer: true,
		Intent: &catalog.Intent{Action: catalog.Action_ERASE, Request: request.Ticket.Request, By: request.Caller.GetName(), Redacts: true},
	}
	if in.repeats {
		erasure.Caller, erasure.ByOfficer = nil, false
	}
	if original == nil {
		return s.Twin.Carry(ctx, erasure)
	}
	if erasure.Refusal = protection(original); erasure.Refusal != nil {
		return s.Twin.Carry(ctx, erasure)
	}
	// The upload pins the original's chunks, so it opens before they are read.
	u, err := s.Twin.BeginCopy(ctx, original)
	if err == nil {
		defer s.keepOpen(ctx, u.ID())()
		err = s.rewrite(ctx, original, in, u, erasure.Intent)
	}
	switch {
	case errors.Is(err, errNoSuchPath):
		erasure.Refusal = catalog.Refused(vault.NotFound, "backup %s holds none of those paths", id)
	case vault.KindOf(err) == vault.NotFound:
		return nil, twin.ErrCopyLost // the next try finds out whether the upload or the backup has gone
	case vault.Transient(err):
		return nil, vault.Rekind(vault.Unavailable, err)
	case err != nil:
		erasure.Refusal = catalog.Refused(vault.KindOf(err), "%v", err)
	}
	erasure.Ticket = ticket()
	return s.Twin.Carry(ctx, erasure)
}

// rewrite makes the copy durable at both sites, and attaches it to the erasure. It reads and writes only the tree.
func (s *service) rewrite(ctx context.Context, original *catalog.Backup, in scope, u *catalog.Upload, erasure *catalog.Intent) error {
	as := &vault.Identity{Name: erasure.By, Roles: vault.RoleSource, Source: original.Source}
	var removed runs
	request, err := s.copyTree(ctx, original, in, &treeWriter{ctx: ctx, codec: s.codec, upload: u.Id, gateway: s.Local(as)}, &removed)
	if err != nil {
		return err
	}
	if s.Peers.Map().Level() >= vault.LineLevel && len(removed) <= maxRuns {
		erasure.Removed = removed
	}
	commit, err := s.Opener.Prepare(ctx, as, request)
	if err != nil {
		return err
	}
	return s.Twin.AttachCopy(ctx, erasure, u, commit)
}

// keepOpen keeps a copy's upload from timing out. end aborts it, which the log ignores if a swap has taken it.
func (s *service) keepOpen(ctx context.Context, upload vault.BackupID) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for pace.Sleep(ctx, time.Duration(s.Peers.Map().Settings.UploadTimeout/touchesPerTimeout)) {
			_, _ = s.Twin.Touch(ctx, upload) // if the upload ends, its next call says so
		}
	}()
	return func() {
		cancel()
		aborting, done := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer done()
		_ = s.Twin.Abort(aborting, upload) // otherwise it times out
	}
}

func (s *service) copyTree(ctx context.Context, original *catalog.Backup, in scope, out *treeWriter, removed *runs) (*api.CommitRequest, error) {
	manifest, l, err := s.read(ctx, original)
	if err != nil {
		return nil, err
	}
	held, err := in.heldIn(l, original)
	if err != nil {
		return nil, err
	}
	reader, places, files := l.Tree, held.named, false
	if len(places) == 0 {
		return nil, errNoSuchPath
	}
	if err := s.checkUncovers(ctx, original, manifest.Object); err != nil {
		return nil, err
	}
	linked, err := linksUnder(reader, places)
	if err != nil {
		return nil, err
	}
	inACLs := accounts{}
	builder, everything := tree.NewBuilder(out), slices.Contains(places, "")
	skipped := "" // the place that is being left out, which is never the top
	for err = reader.Seek(""); err == nil; {
		var entry *tree.Entry
		if entry, err = reader.Next(); err != nil {
			break
		}
		if everything && entry.Path == "" { // the top's own attributes are the case's too
			entry = tree.ImpliedFolder("")
		}
		if skipped == "" || !tree.Within(entry.Path, skipped) {
			skipped = ""
			if _, unwanted := slices.BinarySearchFunc(places, entry.Path, tree.Compare); unwanted || everything {
				skipped = strings.Clone(entry.Path)
			}
		}
		kept := skipped == "" && (!linked.has(entry) || overlaps(entry.Path, held.spared))
		removed.add(!kept)
		if kept {
			inACLs.note(entry)
			files, err = files || entry.Kind != tree.Dir, builder.Add(entry)
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	plain, err := builder.Finish()
	if err != nil {
		return nil, err
	}
	root := vault.Pointer{Key: s.codec.Key(plain), Size: uint32(len(plain))}
	manifest.Root = root.Append(nil)
	gone := slices.Clone(in.paths)
	for _, place := range places {
		gone = append(gone, l.Name(place))
	}
	if !files {
		manifest.Labels = nil // they may name the person, and describe nothing that is left
	}
	if c := manifest.Coverage; c != nil {
		c.AclAccounts = inACLs.among(c.AclAccounts)
	}
	forget(manifest, slices.DeleteFunc(gone, func(path string) bool { return path == "" || path == "/" }))
	return &api.CommitRequest{
		Upload: out.upload, Grants: out.grants, Manifest: manifest, SealedRoot: s.codec.Seal(nil, &root.Key, plain),
	}, nil
}
