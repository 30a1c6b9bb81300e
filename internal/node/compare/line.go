package compare

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The search for an earlier backup that can be read ends after so many, or after so long.
const mostTries, tryFor = 8, time.Second

// Newcomer is a backup that is being judged.
type Newcomer struct {
	tree.Surveyed
	Source   string
	Line     policy.Line
	Manifest *api.Manifest
	Size     catalog.Amount
	// These are as in a CommitRequest.
	Deserted   [][]byte
	Incomplete bool
	Parent     Parent
	// stored is its record, if it is being judged again.
	stored *catalog.Backup
}

// Parent is what is at hand of the backup that a newcomer builds on, and need not be read again. Any part may be zero.
type Parent struct {
	ID   []byte
	Refs refset.Set
	Root vault.Pointer
}

// Compare holds a new backup against the last of its line (R30), and refuses it if a folder has been emptied since (R17).
func (s *Service) Compare(ctx context.Context, n Newcomer) (catalog.Comparison, error) {
	if len(n.Deserted) > len(n.Manifest.Paths)+1 {
		return catalog.Comparison{}, vault.Errorf(vault.Invalid, "the backup calls more folders empty than it names")
	}
	compared, err := s.compare(ctx, n)
	if err != nil && refusalIn(err) == nil { // a mark is not worth losing a backup for
		s.Logger.Debug("a new backup could not be compared with the one before it", "source", n.Source, "error", err)
	}
	return compared, refusalIn(err)
}

func refusalIn(err error) error {
	var emptied emptiedError
	errors.As(err, &emptied)
	return emptied.refusal
}

// compare returns the best comparison that it could make, even with an error.
func (s *Service) compare(ctx context.Context, n Newcomer) (c catalog.Comparison, err error) {
	scope := s.scopeOf(n.Source, n.Line)
	c, last, err := s.compareInLine(ctx, n, scope)
	var others []*relative
	if last == nil {
		c, others, err = s.compareFirst(ctx, n)
	}
	if c.Last != nil && refusalIn(err) == nil {
		s.countSinceAddition(ctx, n, &c)
	}
	if len(n.Deserted) > 0 && refusalIn(err) == nil {
		err = cmp.Or(s.checkDesertedElsewhere(ctx, n, last, others), err)
	}
	c.Series = n.Line.Series
	switch {
	case n.stored.GetPlace() == nil && (n.stored != nil || s.Peers.Map().Level() < vault.LineLevel):
		if err == nil {
			state, release := s.Log.Snapshot()
			defer release()
			c.Expected = catalog.LastBefore(state, catalog.OfSeries(n.Source, n.Line.Series), n.stored)
		}
	case last == nil:
		c.Place = &api.LinePlace{Overlaps: otherSeries(others, n.Line)}
	default:
		c.Place = s.placeAfter(ctx, n, last)
	}
	return c, err
}

// compareInLine also returns the line's last backup, or nil. If that cannot be read, it returns the error, and
// an earlier one stands in. Policies then spare both until the backup has been judged again.
func (s *Service) compareInLine(ctx context.Context, n Newcomer, scope catalog.Scope) (_ catalog.Comparison, last *catalog.Backup, failure error) {
	for earlier := range s.latest(scope, n.stored) {
		c, err := s.compareWith(ctx, pairing{Newcomer: n, last: earlier})
		if last == nil || refusalIn(err) != nil {
			failure = err
		}
		if last == nil {
			last = earlier
		}
		if err == nil || refusalIn(err) != nil || n.stored != nil {
			c.Suspect = c.Suspect || failure != nil && len(n.Deserted) > 0
			return c, last, failure
		}
	}
	return catalog.Comparison{Suspect: len(n.Deserted) > 0}, last, failure
}

// placeAfter returns the place of the backup that follows a line's last.
func (s *Service) placeAfter(ctx context.Context, n Newcomer, last *catalog.Backup) *api.LinePlace {
	state, release := s.Log.Snapshot()
	place := last.NextPlace(state)
	release()
	if last.Place == nil {
		others, _ := s.relatives(ctx, n.Source, n.Line, n.Manifest, n.stored)
		place.Overlaps = otherSeries(others, n.Line)
	}
	return place
}

// scopeOf returns where a backup's predecessor is. Below level 3 no record says what it leaves out.
func (s *Service) scopeOf(source string, line policy.Line) catalog.Scope {
	if s.Peers.Map().Level() < vault.GuardLevel {
		return catalog.OfSeries(source, line.Series)
	}
	return catalog.OfLine(source, line)
}

// latest yields a scope's last few backups, the newest first, for a caller that wants one which it can read.
// With next set, it yields those before that one. It ends early once the tries have been slow.
func (s *Service) latest(scope catalog.Scope, next *catalog.Backup) iter.Seq[*catalog.Backup] {
	return func(yield func(*catalog.Backup) bool) {
		b := next
		for tries, began := 0, time.Now(); tries < mostTries && time.Since(began) < tryFor; tries++ {
			state, release := s.Log.Snapshot()
			b = catalog.LastBefore(state, scope, b)
			release()
			if b == nil || !yield(b) {
				return
			}
		}
	}
}
