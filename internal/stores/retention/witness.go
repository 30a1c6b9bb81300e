package retention

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Where no record shows that a later backup replaces one, their trees are compared as its expiry falls due (R17).
// That needs no stored proof, so it holds for the backups of every release.

const (
	// comparedAtOnce bounds the comparisons that run beside the night's backups.
	comparedAtOnce = 32
	// previewPatience is how long a page of a preview spends on comparisons.
	previewPatience = 5 * time.Second
)

// carry drives one order, and returns its refusal, if any. A backup that turns out to have no witness just stays.
func (s *Service) carry(ctx context.Context, o catalog.Order, dated *catalog.Intent) (refusal *catalog.Refusal, err error) {
	in := o.Intent(dated)
	if o.Lock != nil || o.Age == nil {
		return s.config.Catalog.Drive(ctx, o.Backup.ID(), in)
	}
	if o.Unproven {
		s.config.Log.View(func(r rsm.Reader) { refusal = catalog.Check(r, o.Backup, in) })
		if refusal != nil { // it is not due, so no tree need be read yet
			return refusal, nil
		}
		if o.Witnesses, err = s.config.Witnesses(ctx, o.Backup, o.Witnesses); err != nil {
			s.config.Logger.Debug("a backup stays, since it could not be compared with a later one", "backup", o.Backup.ID(), "error", err)
			return notYet(o.Backup), nil
		}
		if len(o.Witnesses) == 0 {
			return nil, nil
		}
	}
	if s.config.Peers.Map().Level() >= vault.ProofLevel {
		in.NameWitnesses(o.Witnesses)
	} else if !s.areSound(o.Witnesses) {
		return notYet(o.Backup), nil
	}
	return s.config.Catalog.Drive(ctx, o.Backup.ID(), in)
}

func (s *Service) areSound(witnesses []*catalog.Backup) (sound bool) {
	s.config.Log.View(func(r rsm.Reader) { sound = catalog.AreSound(r, witnesses) })
	return sound
}

// notYet has a backup's source planned again soon.
func notYet(b *catalog.Backup) *catalog.Refusal {
	refusal := catalog.Refused(vault.Unavailable, "no later backup is known to replace backup %s", b.ID())
	refusal.Wait = int64(catalog.MaxTick)
	return refusal
}

// dropUnwitnessed takes the expiry out of each order whose candidates fail their comparison, and counts those.
// One that cannot be compared in time keeps its expiry, so that nothing goes sooner than a preview says.
func (s *Service) dropUnwitnessed(ctx context.Context, orders []catalog.Order) (dropped int) {
	var comparing errgroup.Group
	comparing.SetLimit(comparedAtOnce)
	fails := make([]bool, len(orders))
	for i, o := range orders {
		if o.Unproven && ctx.Err() == nil {
			comparing.Go(func() error {
				witnesses, err := s.config.Witnesses(ctx, o.Backup, o.Witnesses)
				fails[i] = err == nil && len(witnesses) == 0
				return nil
			})
		}
	}
	_ = comparing.Wait() // none fails
	for i := range orders {
		if fails[i] {
			orders[i].Age = nil
			dropped++
		}
	}
	return dropped
}
