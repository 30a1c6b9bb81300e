package gateway

import (
	"bytes"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// A commit waits for a cell or a repair for an election's time and one part in waitShare
	// of its upload's age, since the more that has done, the more it costs to do again.
	waitShare   = 8
	longestWait = 30 * time.Second
	askAgainGap = 250 * time.Millisecond
)

// awaitReadable returns once word has come for all the refs. A client that is told Stale sends the others again.
// A stream cannot be read twice, and a redacted copy has no client, so those are told to try later.
func (g *Gateway) awaitReadable(ctx context.Context, u *upload, word func(context.Context) (refset.Set, error), stream bool) error {
	began := time.Now()
	patience := site.ElectionPatience + time.Since(u.opened)/waitShare
	for lacked := 0; ; {
		unreadable, err := word(ctx)
		if err != nil || len(unreadable) == 0 {
			return err
		}
		if unreadable.Len() < lacked { // the packs are coming back, and sending them again would store them twice
			patience = max(patience, time.Since(began)+site.ElectionPatience)
		}
		lacked = unreadable.Len()
		if time.Since(began) > min(patience, longestWait) || !pace.Sleep(ctx, askAgainGap) {
			kind := vault.Stale
			if stream || u.Replaces != nil {
				kind = vault.Unavailable
			}
			return vault.Errorf(kind, "upload %s relies on %d chunks that one of the sites cannot read now; see lockvault status", u.id, unreadable.Len())
		}
		word = g.claimsOf(u).Confirm(unreadable, site.CallTimeout)
	}
}

// notToInherit is duplicatesIn, with those refs of a stream's parent that one of the sites cannot read now. A stream is read only once,
// so it must know that while it has the bytes. An older client does not say that it sends one, so the parent's kind counts too.
// It fails if they are too many to name.
func (g *Gateway) notToInherit(ctx context.Context, u *upload, parent vault.BackupID, manifest *api.Manifest, stream bool) ([]byte, error) {
	duplicates := g.duplicatesIn(parent)
	// A stream's name may have slashes, and then looks like a relative path.
	mayBeStream := stream || manifest.Image == nil && manifest.Object == nil && len(manifest.Paths) == 1 && !bytes.HasPrefix(manifest.Paths[0], []byte("/"))
	if !mayBeStream || wire.Down(site.Twin(g.Peers)) {
		return duplicates, nil
	}
	var unreadable refset.Set
	if refs, err := g.Twin.Refs(parent); err == nil {
		unreadable, _ = g.claimsOf(u).Confirm(refs, site.ElectionPatience)(ctx) // the commit asks again
	}
	if len(unreadable) == 0 {
		return duplicates, nil
	}
	unreadable = unreadable.Clone()
	if duplicates != nil {
		if err := unreadable.MergeEncoded(duplicates); err != nil {
			return nil, err
		}
	}
	if encoded := unreadable.Encode(); len(encoded) <= wire.MaxMessageBytes/2 {
		return encoded, nil
	}
	return nil, vault.Errorf(vault.Unavailable, "one of the sites cannot read %d chunks of backup %s", unreadable.Len(), parent)
}
