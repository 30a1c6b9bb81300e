package keys

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// rewriting is one key on its way to a new secret.
type rewriting struct {
	Reading
	key vault.BackupKey
	// wrap is the new one. It is set from the start if the nodes still have the shards of an earlier secret.
	wrap   *catalog.Wrap
	secret uint64
	err    error
}

// Rewrite wraps a backup's key under a fresh secret at this site. The holders of the old one then
// close it if they can (R14). If this site cannot rebuild the key, it asks the twin, and if that cannot either, logs the loss.
func (s *Service) Rewrite(ctx context.Context, b *catalog.Backup) error {
	ctx, cancel := context.WithTimeout(ctx, rewriteTime)
	defer cancel()
	r := &rewriting{Reading: s.StartRead(b)}
	if r.key, r.err = s.recoverKey(ctx, r.Reading); r.err != nil {
		return r.err
	}
	if r.wrap, r.err = s.foundWrap(ctx, b, &r.key); r.err == nil {
		s.renew(ctx, []*rewriting{r})
	}
	return r.err
}

// rewriteAll is Rewrite for many. Those that this site's shards open take each step together, which makes for few calls and commands.
// Any other goes by itself, so that it holds up none of them.
func (s *Service) rewriteAll(ctx context.Context, backups []*catalog.Backup) []error {
	together, cancel := context.WithTimeout(ctx, rewriteTime)
	defer cancel()
	all := make([]*rewriting, len(backups))
	for i, b := range backups {
		all[i] = &rewriting{Reading: s.StartRead(b)}
	}
	var plain, others []*rewriting
	for _, r := range all {
		if got, err := r.shards.Wait(together); err == nil && !got.isShort() && len(s.foundOf(r.backup.ID())) == 0 {
			if r.key, err = r.here(together); err == nil {
				plain = append(plain, r)
				continue
			}
		}
		others = append(others, r)
	}
	var renewing sync.WaitGroup
	renewing.Go(func() { s.renew(together, plain) })
	var singly errgroup.Group
	singly.SetLimit(repairsAtOnce)
	for _, r := range others {
		singly.Go(func() error {
			r.err = s.Rewrite(ctx, r.backup)
			return nil
		})
	}
	_ = singly.Wait() // each has its own error
	renewing.Wait()
	errs := make([]error, len(all))
	for i, r := range all {
		errs[i] = r.err
	}
	return errs
}

// renew gives new secrets to keys that have been opened, or sets their errors.
func (s *Service) renew(ctx context.Context, keys []*rewriting) {
	for _, r := range keys {
		_, r.err = Unseal(&r.key, r.backup.ID(), r.backup.SealedManifest)
		r.secret = cmp.Or(r.wrap.GetSecret(), newSecretName())
	}
	keys = s.revise(ctx, unfailed(keys), func(r *rewriting) *catalog.Command { return catalog.ToOpenSecret(r.backup, r.secret) })

	unwrapped := slices.DeleteFunc(slices.Clone(keys), func(r *rewriting) bool { return r.wrap != nil })
	for i, ticket := range queueEach(s.rewrites, unwrapped, func(r *rewriting) rewrapped {
		got, _ := r.shards.Wait(ctx) // after an error no holder has given any
		return rewrapped{namedKey{r.backup.ID(), r.key, r.secret}, holdersOf(s.wrapIn(r.backup), &got.shards)}
	}) {
		unwrapped[i].wrap, unwrapped[i].err = ticket.Wait(ctx)
	}
	if keys = unfailed(keys); len(keys) == 0 {
		return
	}

	s.carryEarlier(ctx, keys)

	// An erasure that came before these shards has not destroyed them. They are useless unless the wrap is logged.
	behind := s.Log.Barrier(ctx)
	for _, r := range keys {
		if r.err = behind; behind == nil && !s.keeps(r.backup.ID()) {
			r.err = catalog.NoSuchBackup(r.backup.ID())
		}
	}
	s.revise(ctx, unfailed(keys), func(r *rewriting) *catalog.Command {
		return catalog.ToSwitchSecret(r.backup.ID(), r.wrap)
	})
}

func unfailed(keys []*rewriting) []*rewriting {
	return slices.DeleteFunc(slices.Clone(keys), func(r *rewriting) bool { return r.err != nil })
}

func queueEach[In, Out any](to *batch.Batcher[In, Out], keys []*rewriting, request func(*rewriting) In) []batch.Ticket[In, Out] {
	requests := make([]In, len(keys))
	for i, r := range keys {
		requests[i] = request(r)
	}
	return to.AddAll(requests, func(In) int { return 1 })
}

func (s *Service) keeps(id vault.BackupID) (kept bool) {
	s.Log.View(func(state rsm.Reader) { kept = s.keysOf(state, id) != nil })
	return kept
}

// revise logs a command for each key, in few entries, so that every replica sums their changes together. It returns those that the log took.
func (s *Service) revise(ctx context.Context, keys []*rewriting, command func(*rewriting) *catalog.Command) []*rewriting {
	for i, ticket := range queueEach(s.revisions, keys, command) {
		result, err := ticket.Wait(ctx)
		if err == nil {
			err = result.Err()
		}
		keys[i].err = err
	}
	return unfailed(keys)
}

func (s *Service) logRevisions(ctx context.Context, commands []*catalog.Command) ([]*catalog.Result, error) {
	raw, err := s.Log.Propose(ctx, rsm.Catalog, catalog.BatchOf(commands).Encode())
	if err != nil {
		return nil, err
	}
	return catalog.ParseResults(raw)
}
