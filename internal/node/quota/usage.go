package quota

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// sharesPerEntry is how many shares are measured before the results are logged.
	sharesPerEntry = 256
	// measuredAtOnce lets the measurements of one source share reads of tables.
	measuredAtOnce = 64
)

// standing is a source's account, and the position of the newest backup that it counts.
type standing struct {
	*catalog.Account
	newest []byte
}

func (s *Service) standingOf(source string) (now standing) {
	s.config.Log.View(func(r rsm.Reader) { now = standingIn(r, source) })
	return now
}

func standingIn(r rsm.Reader, source string) standing {
	now := standing{Account: catalog.GetAccount(r, source).CloneVT()}
	if newest := catalog.Newest(r, source); newest != nil {
		now.newest = newest.Position()
	}
	return now
}

// refine makes a source's account more exact until it bounds all the backups, and is either exact or good enough.
// Each step is logged, so a call that is given up has not worked in vain.
func (s *Service) refine(ctx context.Context, source string, enough func(*catalog.Account) bool) (standing, error) {
	for {
		now := s.standingOf(source)
		var err error
		switch {
		case !now.Complete:
			err = s.log(ctx, catalog.ToCount(source))
		case now.Unknown > 0:
			err = s.measureShares(ctx, source, catalog.Precision_UNKNOWN, s.boundHere)
		case now.AtLeast == now.AtMost || enough(now.Account):
			return now, nil
		default:
			err = s.measureShares(ctx, source, catalog.Precision_ROUGH, s.size)
		}
		if err != nil {
			return now, err
		}
	}
}

// measureShares raises the precision of some shares by one step, with a function that gives sizes of that precision.
func (s *Service) measureShares(
	ctx context.Context, source string, from catalog.Precision, size func(context.Context, refset.Set) (uint64, error),
) error {
	state, release := s.config.Log.Snapshot()
	defer release()
	shares := catalog.LooseShares(state, source, from, sharesPerEntry)
	all, measuring := errgroup.WithContext(ctx)
	all.SetLimit(measuredAtOnce)
	for _, share := range shares {
		own, inherited := catalog.RefsAt(state, share.Position), catalog.RefsAt(state, share.Base)
		all.Go(func() error {
			added, err := difference(own, inherited)
			if err != nil {
				return err
			}
			share.Added = &catalog.Size{Precision: from + 1}
			share.Added.Bytes, err = size(measuring, added)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	return s.log(ctx, catalog.ToRecord(source, shares))
}

// difference returns the refs of one encoded refset that another lacks.
func difference(encoded, without [][]byte) (refset.Set, error) {
	refs, err := catalog.Union(encoded)
	if err != nil {
		return nil, err
	}
	others, err := catalog.Union(without)
	return refs.Without(others), err
}

func (s *Service) log(ctx context.Context, command *catalog.Command) error {
	if ctx.Err() != nil {
		return vault.Errorf(vault.Unavailable, "add up a source's backups: %w", context.Cause(ctx))
	}
	_, err := s.config.Log.Propose(ctx, rsm.Catalog, command.Encode())
	return vault.NoEffect(err)
}

// size reads the chunks' sizes from their packs. It waits out an election, but fails for good if a cell stays silent:
// a client would go on trying for minutes, since its own cell is well.
func (s *Service) size(ctx context.Context, refs refset.Set) (bytes uint64, err error) {
	err = pace.Retry(ctx, site.ElectionPatience, func() (err error) {
		bytes, err = s.config.Size(ctx, refs)
		return err
	})
	if vault.Transient(err) && ctx.Err() == nil {
		return 0, refuse("the source may be near its quota, and the sizes of its chunks cannot be read now: %v", err.Error())
	}
	return bytes, err
}
