package archives

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/buckets"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// maxPatternsBytes keeps the records small enough to list.
const maxPatternsBytes = 1024

func (s *Service) write(ctx context.Context, from *vault.Identity, asked *api.ArchiveChange) (reply *api.ArchiveReply, err error) {
	reply = new(api.ArchiveReply)
	switch asked.Step {
	case api.ArchiveChange_BEGIN:
		if reply.Archive, err = s.change(ctx, from, asked, func(st *step) error { return st.beginWriting(asked.Archive) }); err == nil {
			reply.Buckets, err = s.bucketsOf(ctx, reply.Archive)
		}
	case api.ArchiveChange_SIGN:
		reply.Seal, err = s.seal(ctx, from, asked.Archive)
	default:
		reply.Archive, err = s.change(ctx, from, asked, func(st *step) error { return st.finishWriting(asked.Archive) })
	}
	return reply, err
}

func checkScope(a *api.Archive) error {
	if size := (&api.Archive{Sources: a.GetSources()}).SizeVT(); size > maxPatternsBytes {
		return vault.Errorf(vault.Invalid, "the patterns of sources take %d bytes: the limit is %d", size, maxPatternsBytes)
	}
	return cmp.Or(policy.CheckPatterns(a.GetSources()), catalog.CheckName("key", a.GetRecipient()))
}

// beginWriting changes nothing if its caller has begun the same writing already.
func (st *step) beginWriting(asked *api.Archive) error {
	if err := checkScope(asked); err != nil {
		return err
	}
	for _, pattern := range asked.Sources {
		if !st.from.MayRead(pattern) {
			return vault.Errorf(vault.Denied, "this credential may not read the backups of %q", pattern)
		}
	}
	if was := st.was; was.IsLive() {
		if was.Imported == 0 && was.By == st.from.Name && was.All == asked.All && was.Recipient == asked.Recipient && slices.Equal(was.Sources, asked.Sources) {
			return nil
		}
		return vault.Errorf(vault.Failed, "there is another archive named %q: choose another name, or retire that one", was.Name)
	}
	a := &api.Archive{
		Name: asked.Name, Round: st.was.GetRound() + 1, Id: make([]byte, api.ArchiveIDBytes),
		Sources: asked.Sources, All: asked.All, Recipient: asked.Recipient, Created: st.today, By: st.from.Name,
	}
	rand.Read(a.Id)
	what := fmt.Sprintf("each job's newest backup of the sources %q", a.Sources)
	if a.All {
		what = fmt.Sprintf("all backups of the sources %q", a.Sources)
	}
	what += ", sealed to the key " + a.Recipient
	if err := st.checkRoom(); err != nil {
		return err
	}
	if err := st.approved("copy %s, out of the cluster as archive %q", what, a.Name); err != nil {
		return err
	}
	return st.save(a, "archive write", what)
}

// checkWriter refuses all but the one who is writing a round of an archive.
func checkWriter(a *api.Archive, round uint32, from *vault.Identity) error {
	switch {
	case !a.IsLive() || a.Round != round:
		return catalog.ErrRetired(a.GetName())
	case a.State != api.Archive_WRITING:
		return vault.Errorf(vault.Failed, "archive %q is finished", a.Name)
	case a.By != from.Name:
		return vault.Errorf(vault.Denied, "archive %q is being written by %q", a.Name, a.By)
	}
	return nil
}

func (st *step) finishWriting(asked *api.Archive) error {
	a := st.was
	if a == nil {
		return errNoSuch(asked.Name)
	}
	if a.State == api.Archive_WRITTEN && a.Round == asked.Round && bytes.Equal(a.Digest, asked.Digest) {
		return nil
	}
	if err := cmp.Or(checkWriter(a, asked.Round, st.from), checkDigest(asked.Digest)); err != nil {
		return err
	}
	a.State, a.Digest, a.Backups = api.Archive_WRITTEN, asked.Digest, asked.Backups
	return st.save(a, "archive written", fmt.Sprintf("%d backups, with the digest %x", a.Backups, a.Digest))
}

func checkDigest(digest []byte) error {
	if len(digest) != sha256.Size {
		return vault.Errorf(vault.Invalid, "the digest of an archive's index has %d bytes", sha256.Size)
	}
	return nil
}

// seal has each site sign an index's digest, with the archive as its own log holds it.
func (s *Service) seal(ctx context.Context, from *vault.Identity, asked *api.Archive) (*api.ArchiveSeal, error) {
	a, err := s.read(ctx, asked.GetName())
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkWriter(a, asked.Round, from), checkDigest(asked.Digest)); err != nil {
		return nil, err
	}
	a.Digest, a.Backups = asked.Digest, asked.Backups
	seal, here := &api.ArchiveSeal{Archive: a.Sealed(), Signatures: make([]*api.Signature, vault.Sites)}, s.Peers.Self().SiteID()
	seal.Signatures[here] = receipt.SignArchive(s.Credential, a)
	if seal.Signatures[here.Other()], err = signCall.Call(ctx, site.Twin(s.Peers), a); err != nil {
		return nil, vault.Errorf(vault.Unavailable, "the other site has not signed archive %q: %v", a.Name, err.Error())
	}
	return seal, nil
}

func (s *Service) serveSign(ctx context.Context, _ *vault.Identity, asked *api.Archive) (*api.Signature, error) {
	own, err := s.serveRead(ctx, nil, asked)
	if err != nil {
		return nil, err
	}
	if own.Round == 0 || own.State != api.Archive_WRITING || !bytes.Equal(own.Id, asked.Id) {
		return nil, vault.Errorf(vault.Unavailable, "it does not know that the archive is being written")
	}
	own.Digest, own.Backups = asked.Digest, asked.Backups
	return receipt.SignArchive(s.Credential, own), nil
}

// bucketsOf returns the buckets among an archive's sources.
func (s *Service) bucketsOf(ctx context.Context, a *api.Archive) (found []*api.Bucket, _ error) {
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		found = slices.DeleteFunc(buckets.All(state), func(b *api.Bucket) bool { return !policy.Matches(a.Sources, b.Source()) })
		return nil
	})
	if err != nil {
		return nil, vault.Rekind(vault.Unknown, err)
	}
	return found, nil
}
