package cases

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

const (
	tagBytes          = 16
	touchesPerTimeout = 5
	abortTimeout      = 2 * time.Second
)

var errNoSuchPath = errors.New("no such path")

func (s *service) passToHome(ctx context.Context, from *vault.Identity, request *api.RedactRequest) (*api.ChangeReply, error) {
	home, err := s.Twin.HomeOf(request.Backup, request.Request)
	if err == nil {
		_, err = checkPaths(request.Paths)
	}
	if err != nil {
		return nil, err
	}
	request.By = from.Name
	return redactCall.Call(ctx, home, request)
}

// redact runs at the backup's home. A repeat, on any node, goes on from what the log shows.
func (s *service) redact(ctx context.Context, _ *vault.Identity, request *api.RedactRequest) (*api.ChangeReply, error) {
	id, err := vault.ID16[vault.BackupID](request.Backup)
	if err != nil {
		return nil, err
	}
	paths, err := checkPaths(request.Paths)
	if err != nil {
		return nil, err
	}
	protection, err := s.Twin.Protection(ctx)
	if err != nil {
		return nil, err
	}
	var original, replacement *catalog.Backup
	tag := s.tag(id, paths)
	s.Log.View(func(r kv.Reader) {
		if catalog.GetVerdict(r, id, request.Request) == nil {
			original, replacement = catalog.GetBackup(r, id), catalog.Replacement(r, id, tag)
		}
	})
	erasure := &twin.Change{Id: request.Backup, Intent: &catalog.Intent{
		Action: catalog.Action_ERASE, Request: request.Request, By: request.By, Redacts: true, Replacement: replacement.GetId(),
	}}
	if original != nil && replacement == nil {
		if erasure.Refusal = protection(original); erasure.Refusal == nil {
			erasure.Intent.Replacement, err = s.rewrite(ctx, request.By, original, paths, tag)
		}
	} else if replacement != nil {
		_, err = s.Twin.Committed(ctx, replacement.ID())
	}
	switch {
	case errors.Is(err, errNoSuchPath):
		erasure.Refusal = catalog.Refused(vault.NotFound, "backup %s holds none of those paths", id)
	case vault.KindOf(err) == vault.NotFound:
		// The upload may only have timed out. A repeat finds out whether the backup is gone.
		return nil, vault.Rekind(vault.Unavailable, err)
	case vault.Transient(err):
		return nil, err
	case err != nil:
		erasure.Refusal = catalog.Refused(vault.KindOf(err), "%v", err)
	}
	reply, err := s.Twin.Carry(ctx, erasure)
	if err == nil && reply.Refused != 0 && erasure.Intent.Replacement != nil {
		reply.Reason += fmt.Sprintf(" (its redacted copy, %s, stays)", vault.BackupID(erasure.Intent.Replacement))
	}
	return reply, err
}

// tag lets a repeat recognize the replacement that leaves out these paths, without revealing them.
func (s *service) tag(id vault.BackupID, paths []string) []byte {
	mac := hmac.New(sha256.New, s.PathSecret[:])
	mac.Write(id[:])
	mac.Write([]byte(strings.Join(paths, "\x00")))
	return mac.Sum(nil)[:tagBytes]
}

// rewrite commits a copy of a backup without the paths. It reads and writes only the tree.
func (s *service) rewrite(ctx context.Context, by string, original *catalog.Backup, paths []string, tag []byte) (id []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The upload pins the original's chunks, so it opens before they are read.
	u, err := s.Twin.BeginReplacement(ctx, original, tag)
	if err != nil {
		return nil, err
	}
	go s.keepOpen(ctx, u.ID())
	out := &treeWriter{ctx: ctx, codec: s.codec, upload: u.Id,
		gateway: s.Local(&vault.Identity{Name: by, Roles: vault.RoleSource, Source: original.Source})}
	commit, err := s.copyTree(ctx, original, paths, out)
	if err == nil {
		_, err = api.Commit.Call(ctx, out.gateway, commit)
	}
	if err == nil {
		return u.Id, nil
	}
	aborting, done := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer done()
	_ = s.Twin.Abort(aborting, u.ID()) // otherwise it times out
	return nil, err
}

func (s *service) keepOpen(ctx context.Context, upload vault.BackupID) {
	for retry.Sleep(ctx, time.Duration(s.Peers.Map().Settings.UploadTimeout/touchesPerTimeout)) {
		_, _ = s.Twin.Touch(ctx, upload) // if the upload ends, its next call says so
	}
}

func (s *service) copyTree(ctx context.Context, original *catalog.Backup, paths []string, out *treeWriter) (*api.CommitRequest, error) {
	manifest, reader, err := s.read(ctx, original)
	if err != nil {
		return nil, err
	}
	places := manifest.Origin().Places(paths)
	builder, removed, everything := tree.NewBuilder(out), false, slices.Contains(places, "")
	for {
		entry, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if _, unwanted := slices.BinarySearchFunc(places, entry.Path, tree.Compare); entry.Path != "" && (unwanted || everything) {
			removed, err = true, reader.Seek(tree.After(entry.Path))
		} else {
			err = builder.Add(entry)
		}
		if err != nil {
			return nil, err
		}
	}
	if !removed && !everything {
		return nil, errNoSuchPath
	}
	plain, err := builder.Finish()
	if err != nil {
		return nil, err
	}
	root := vault.Pointer{Key: s.codec.Key(plain), Size: uint32(len(plain))}
	manifest.Root = root.Append(nil)
	forget(manifest, paths)
	return &api.CommitRequest{
		Upload: out.upload, Grants: out.grants, Manifest: manifest, SealedRoot: s.codec.Seal(nil, &root.Key, plain), AllowEmpty: true,
	}, nil
}
