package client

import (
	"context"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	// The backups that are searched at once weigh findAhead together. Opening a small one is nearly
	// all waiting, so it weighs 1; a large one holds parts of its tree, and weighs up to findHeaviest.
	findAhead, findHeaviest = 512, 32
	filesPerWeight          = 200
	findBacklog             = 256 // matches that each of them holds
)

// FindOptions adjust Find.
type FindOptions struct {
	// Source, if set, is the only source whose backups are searched.
	Source     string
	IgnoreCase bool
}

// search is one backup's part of a Find.
type search struct {
	backup  *Listing
	matches chan *Entry
	err     error // set before matches is closed
}

// Find gives found each entry that matches a pattern, in each backup from the oldest on.
// The pattern is a glob with *, ?, [...], {a,b} and **. If it has a "/" it must match
// an entry's whole path, and otherwise its name. Backups that go meanwhile are passed over.
func (c *Client) Find(ctx context.Context, pattern string, options FindOptions, found func(*Listing, *Entry) error) error {
	matches, err := matcher(pattern, options.IgnoreCase)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var searches []*search
	var weight uint64
	for backup, err := range c.List(ctx, options.Source) {
		if err != nil {
			return err
		}
		for weight += searchWeight(backup); weight > findAhead; searches = searches[1:] {
			if err := searches[0].report(found); err != nil {
				return err
			}
			weight -= searchWeight(searches[0].backup)
		}
		searches = append(searches, c.startSearch(ctx, backup, matches))
	}
	for _, s := range searches {
		if err := s.report(found); err != nil {
			return err
		}
	}
	return nil
}

func searchWeight(b *Listing) uint64 { return min(1+b.Files/filesPerWeight, findHeaviest) }

func matcher(pattern string, ignoreCase bool) (func(path string) bool, error) {
	if pattern == "" || !doublestar.ValidatePattern(pattern) {
		return nil, vault.Errorf(Invalid, "%q is not a valid pattern", pattern)
	}
	fold := func(text string) string { return text }
	if ignoreCase {
		fold = strings.ToLower
	}
	whole := strings.Contains(pattern, "/")
	pattern = fold(strings.Trim(strings.TrimPrefix(pattern, "./"), "/"))
	return func(path string) bool {
		if !whole {
			_, path = tree.Split(path)
		}
		return path != "" && doublestar.MatchUnvalidated(pattern, fold(path))
	}, nil
}

func (c *Client) startSearch(ctx context.Context, backup *Listing, matches func(path string) bool) *search {
	s := &search{backup: backup, matches: make(chan *Entry, findBacklog)}
	go func() {
		defer close(s.matches)
		s.err = c.Walk(ctx, backup.ID, "", func(e *Entry) error {
			if !matches(e.Path) {
				return nil
			}
			select {
			case s.matches <- e:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	}()
	return s
}

func (s *search) report(found func(*Listing, *Entry) error) error {
	for e := range s.matches {
		if err := found(s.backup, e); err != nil {
			return err
		}
	}
	if s.err == nil || KindOf(s.err) == NotFound {
		return nil
	}
	return vault.Errorf(KindOf(s.err), "search backup %s: %w", s.backup.ID, s.err)
}
