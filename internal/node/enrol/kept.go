package enrol

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// Beside its count of the changes to the site's recovery credentials, each node keeps their records. A log that has
// gone back gets them from the node that has seen the most, of a majority: one of those has each acknowledged revocation.

// pollPatience is how long a node tries to hear from most voters before it ends the credentials instead.
const pollPatience = 5 * time.Second

const recoveryAnnex = "annex"

var goFirst = wire.NewMethod[Kept, api.Empty]("enrol.first", vault.RoleNode, wire.AnyStage)

// readKept returns this node's copy, which is empty if it has none.
func (s *Service) readKept() *Kept { return s.readAnnex(recoveryAnnex) }

func (s *Service) readAnnex(name string) *Kept {
	kept := new(Kept)
	raw, err := s.config.Mark.Annex(name)
	if raw != nil {
		err = decode(raw, kept)
	}
	if err != nil {
		s.config.Logger.Warn("a copy of credentials in the state folder cannot be read", "file", name, "error", err)
		return new(Kept)
	}
	return kept
}

// seen returns the highest count of changes that this node knows the log to have had.
func (s *Service) seen() uint64 { return max(s.config.Mark.Value().Committed, s.keptAtStart) }

// CatchUp makes the next read linearizable, and free of what this node, or most voters when it started, knew to have been forgotten.
// It must come before the twin's records are merged, which end any recovery credential that the log lacks.
func (s *Service) CatchUp(ctx context.Context) error {
	seen := s.seen()
	level := func() bool { return s.polled.Load() && seen <= s.changes() }
	if err := s.config.Log.Barrier(ctx); err != nil || level() {
		return err
	}
	if err := s.restoring.Acquire(ctx, 1); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	defer s.restoring.Release(1)
	if level() {
		return nil
	}
	unheard := pace.Retry(ctx, pollPatience, func() error { return s.letOthersGoFirst(ctx, seen) })
	if err := s.config.Log.Barrier(ctx); err != nil {
		return err
	} else if ctx.Err() != nil {
		return vault.Rekind(vault.Unavailable, context.Cause(ctx))
	}
	if s.polled.Store(true); level() {
		return nil
	}
	last := &Command{Seen: seen}
	if kept := s.readKept(); unheard != nil || kept.Changes != seen {
		s.config.Logger.Warn("the site has forgotten changes to its recovery credentials, and ends them all", "error", unheard)
	} else if err := s.mergeKept(ctx, kept.Credentials, seen); err == nil {
		last.Kept = seen
	} else if vault.Transient(err) {
		return err
	}
	_, err := s.logHere(ctx, nil, last)
	return err
}

// letOthersGoFirst returns once most voters have seen no more than this node, or have put back what they have.
func (s *Service) letOthersGoFirst(ctx context.Context, seen uint64) error {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	voters := s.config.Log.Voters()
	answers := make(chan error, len(voters))
	for _, id := range voters {
		go func() {
			_, err := goFirst.Call(ctx, s.config.Peers.Node(id), &Kept{Changes: seen})
			answers <- err
		}()
	}
	heard := 0
	for range voters {
		if <-answers == nil {
			if heard++; heard > len(voters)/2 {
				return nil
			}
		}
	}
	return vault.Errorf(vault.Unavailable, "only %d of %d voters have said how much they know of the recovery credentials", heard, len(voters))
}

func (s *Service) serveFirst(ctx context.Context, _ *vault.Identity, asker *Kept) (*api.Empty, error) {
	if s.seen() <= max(asker.Changes, s.changes()) {
		return new(api.Empty), nil
	}
	return new(api.Empty), s.CatchUp(ctx)
}

// mergeKept logs records of this node's copy. With a count, they are whole as of that.
func (s *Service) mergeKept(ctx context.Context, records []*api.Credential, count uint64) error {
	for batch := range slices.Chunk(records, api.MaxCredentialBatch) {
		if _, err := s.logHere(ctx, nil, &Command{Credentials: batch, Copied: true, Kept: count}); err != nil {
			return err
		}
	}
	return nil
}

// handOver gives the log all in which this node's copy is ahead. The log's count may have passed the copy's while the node was away.
func (s *Service) handOver(ctx context.Context) error {
	if err := s.CatchUp(ctx); err != nil {
		return err
	}
	return s.mergeAhead(ctx, s.readKept().Credentials)
}

// mergeAhead logs those of some records that are further on than the log's. It changes the slice.
func (s *Service) mergeAhead(ctx context.Context, records []*api.Credential) error {
	state, release := s.config.Log.Snapshot()
	ahead := slices.DeleteFunc(records, func(kept *api.Credential) bool { return !isAhead(state, kept) })
	release()
	if err := s.mergeKept(ctx, ahead, 0); vault.Transient(err) {
		return err
	}
	return nil
}

func isAhead(state rsm.Reader, kept *api.Credential) bool {
	logged, raw := new(api.Credential), state.Get(recordKey(kept.Serial))
	if raw == nil || decode(raw, logged) != nil || logged.Revoked {
		return false
	}
	return kept.Revoked || kept.Recovery.GetUsed() > logged.Recovery.GetUsed() || len(kept.PublicKey) > len(logged.PublicKey)
}

// untilDone repeats a step, and reports whether it succeeded before ctx ended.
func untilDone(ctx context.Context, step func(context.Context) error) bool {
	for step(ctx) != nil {
		if !pace.Sleep(ctx, retryGap) {
			return false
		}
	}
	return true
}

// Run keeps this node's mark and copy until ctx ends.
func (s *Service) Run(ctx context.Context) {
	if s.config.Peers.Self().CellID() != registryCell || s.config.Mark == nil || s.seen() > 0 && !untilDone(ctx, s.handOver) {
		return
	}
	for unsaved := false; ; {
		err := s.keep()
		if err != nil && !unsaved {
			s.config.Logger.Warn("the mark of recovery credentials is out of date", "error", err)
		}
		unsaved = err != nil
		select {
		case <-ctx.Done():
			return
		case <-s.toMark:
		case <-retryIf(unsaved):
		}
	}
}

// retryIf says when to write a copy again, which is never unless it has failed.
func retryIf(failed bool) <-chan time.Time {
	if !failed {
		return nil
	}
	return time.After(retryGap)
}

// keep writes the copy first, since a mark that is ahead of it ends the credentials. The mark is raised even if that fails.
func (s *Service) keep() error {
	kept := s.changedAfter(0)
	if kept.Changes == 0 {
		return nil
	}
	return errors.Join(s.writeAnnex(recoveryAnnex, kept), s.config.Mark.Raise(highwater.Level{Committed: kept.Changes}))
}

func (s *Service) writeAnnex(name string, kept *Kept) error {
	raw, err := encode(kept)
	if err != nil {
		return err
	}
	return s.config.Mark.SetAnnex(name, raw)
}
