package keys

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A key is lost once, at each site, so many of its holders say that they lack it that the silent ones could not
// make up for them. That is logged, and destroys nothing: a disk may come back.

const (
	// Searches for lost keys are seekRest times as far apart as they are long, within these bounds.
	seekRest                  = 30
	leastSeekGap, mostSeekGap = 5 * time.Second, 10 * time.Minute
)

// gathered is what a site's nodes gave of a secret.
type gathered struct {
	shards Shards
	// silent counts the holders that gave no answer.
	silent int
}

// here waits for the key as this site's shards give it. It is Damaged if asking again would not help.
func (r Reading) here(ctx context.Context) (vault.BackupKey, error) {
	got, err := r.shards.Wait(ctx)
	if err != nil {
		return vault.BackupKey{}, vault.Rekind(vault.Unavailable, err)
	}
	found := got.shards.count()
	if found >= vault.KeyDataShards {
		return r.service.unwrap(r.backup.ID(), got.shards, r.service.wrapIn(r.backup).GetWrapped())
	}
	// A rewrite or an erasure destroys the shards of a record that this replica may still hold.
	if found+got.silent < vault.KeyDataShards && r.isCurrent(ctx) {
		return vault.BackupKey{}, vault.Errorf(vault.Damaged, "key of backup %s: %w", r.backup.ID(), errGone)
	}
	return vault.BackupKey{}, vault.Errorf(vault.Unavailable,
		"key of backup %s: only %d of its %d shards can be read at this site", r.backup.ID(), found, vault.KeyShards)
}

// byAnySecret is here, but if the current secret's shards are gone it tries those that it has replaced.
func (r Reading) byAnySecret(ctx context.Context) (vault.BackupKey, error) {
	key, current := r.here(ctx)
	if !errors.Is(current, errGone) {
		return key, current
	}
	key, err := r.service.openEarlier(ctx, r.backup)
	if errors.Is(err, errGone) {
		return key, current
	}
	return key, err
}

// OpensHere reports whether this site's shards give the key.
func (r Reading) OpensHere(ctx context.Context) bool {
	_, err := r.here(ctx)
	return err == nil
}

// Unanswered returns an error if the key is missed at this site only for now, as while its holders are silent.
func (r Reading) Unanswered(ctx context.Context) error {
	if _, err := r.here(ctx); vault.Transient(err) {
		return err
	}
	return nil
}

var errGone = errors.New("too few of its shards are left at this site")

func (r Reading) isCurrent(ctx context.Context) bool {
	s := r.service
	if s.Log.Barrier(ctx) != nil {
		return false
	}
	now := s.backup(r.backup.ID())
	return now != nil && s.wrapIn(now).GetSecret() == s.wrapIn(r.backup).GetSecret()
}

// Key waits for the key. A lack of shards is Damaged only if the key is logged as lost, and the twin still cannot give it.
func (r Reading) Key(ctx context.Context) (vault.BackupKey, error) {
	key, err := r.byAnySecret(ctx)
	if !errors.Is(err, errGone) {
		return key, err
	}
	if id := r.backup.ID(); r.service.isLost(id) {
		if _, theirs := r.service.reveal(ctx, id); vault.KindOf(theirs) == vault.Damaged {
			return key, errLost(id)
		}
	}
	return key, vault.Errorf(vault.Unavailable, "%v", err.Error())
}

func errLost(id vault.BackupID) error {
	return vault.Errorf(vault.Damaged, "the key of backup %s is lost at both sites", id)
}

func (s *Service) isLost(id vault.BackupID) (lost bool) {
	s.Log.View(func(r rsm.Reader) { lost = catalog.KeyLost(r, id) })
	return lost
}

func (s *Service) isHeldBack(id vault.BackupID) (held bool) {
	s.Log.View(func(r rsm.Reader) { held = catalog.GetTombstone(r, id).GetHeldBack() != nil })
	return held
}

func (s *Service) lostKeys() (ids []vault.BackupID) {
	s.Log.View(func(r rsm.Reader) { ids = catalog.LostKeys(r) })
	return ids
}

func (s *Service) reveal(ctx context.Context, id vault.BackupID) (key vault.BackupKey, _ error) {
	if s.backup(id).GetParking() != nil {
		return key, vault.Errorf(vault.Damaged, "backup %s is parked, so the other site has no key for it", id)
	}
	reply, err := revealCall.Call(ctx, site.Twin(s.Peers), &Blob{Items: id[:]})
	copy(key[:], reply.GetItems())
	return key, err
}

// ManifestFromEitherSite is Manifest with the twin's key, if this site's cannot be read. It is Damaged if waiting would help neither.
func (r Reading) ManifestFromEitherSite(ctx context.Context) (*api.Manifest, error) {
	patient, cancel := context.WithTimeout(ctx, site.CallTimeout/4)
	defer cancel()
	key, ours := r.here(patient)
	if ours != nil {
		var theirs error
		switch key, theirs = r.service.reveal(ctx, r.backup.ID()); {
		case vault.KindOf(theirs) == vault.Damaged:
			return nil, ours
		case theirs != nil:
			return nil, vault.Rekind(vault.Unavailable, theirs)
		}
	}
	return r.manifestBy(&key)
}

// TwinOpens reports whether the twin can rebuild a backup's key now.
func (s *Service) TwinOpens(ctx context.Context, id vault.BackupID) bool {
	if wire.Down(site.Twin(s.Peers)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	_, err := s.reveal(ctx, id)
	return err == nil
}

// recoverKey returns a backup's key from whichever site can rebuild it. If neither can, it logs the loss.
func (s *Service) recoverKey(ctx context.Context, read Reading) (vault.BackupKey, error) {
	b := read.backup
	key, ours := read.byAnySecret(ctx)
	if ours == nil {
		return key, nil
	}
	key, err := s.reveal(ctx, b.ID())
	if err == nil {
		return key, nil
	}
	if vault.Transient(ours) { // the current secret's holders may be silent for good
		if key, err := s.openEarlier(ctx, b); err == nil {
			return key, nil
		}
	}
	switch {
	case vault.KindOf(err) == vault.NotFound && s.isHeldBack(b.ID()) && vault.KindOf(ours) == vault.Damaged:
		// The twin has destroyed its copy.
	case vault.KindOf(err) != vault.Damaged:
		return key, fmt.Errorf("fetch the key of backup %s from the twin: %w", b.ID(), err)
	case vault.KindOf(ours) != vault.Damaged:
		return key, ours
	}
	if !s.isLost(b.ID()) {
		if _, err := s.Log.Propose(ctx, rsm.Catalog, catalog.KeyLostCommand(b)); err != nil {
			return key, err
		}
		s.Logger.Error("a backup's key is lost at both sites", "backup", b.ID().String())
	}
	return key, errLost(b.ID())
}

// seekLost, on the leader, rewrites the lost keys that either site can rebuild after all.
func (s *Service) seekLost(ctx context.Context, _ uint64) {
	for gap := leastSeekGap; pace.Sleep(ctx, gap); {
		began := time.Now()
		s.repairAll(ctx, s.lostKeys(), func(b *catalog.Backup) bool { return s.isLost(b.ID()) })
		gap = min(max(seekRest*time.Since(began), leastSeekGap), mostSeekGap)
	}
}
