package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// The backups that are searched at once weigh findAhead together. Opening a small one is nearly
	// all waiting, so it weighs 1; a large one keeps a node busy, and weighs up to findHeaviest.
	findAhead, findHeaviest = 256, 32
	filesPerWeight          = 200
)

// FindOptions adjust Find.
type FindOptions struct {
	// Source, if set, chooses the backups to search, as in ListOptions.
	Source string
	// Job, if set, leaves out the backups of other jobs. It is read as in NewestOptions, and needs one source.
	Job        string
	IgnoreCase bool
}

// search is one backup's part of a Find.
type search struct {
	backup  *Listing
	request *api.FindRequest
	asked   chan struct{} // closed once page and err are set
	page    *api.FindReply
	err     error
}

// Find gives found each entry that matches a pattern, in each backup from the oldest on.
// The pattern is a glob with *, ?, [...], {a,b} and **. If it has a "/" it must match an entry's whole path, from
// the backup's top or, with a first slash, from its source's root. Otherwise it must match the name.
// One that starts with a drive, as C:\Users\*, is from the root too, and ignores case.
//
// The servers search, so the compliance role is enough, and entries come without content, inode numbers or
// extended attributes. Backups that go meanwhile are passed over, and one that is redacted has its copy searched. The audit trail gets one entry.
// A damaged backup holds up no other: Find searches the rest, and then fails as Damaged.
func (c *Client) Find(ctx context.Context, pattern string, options FindOptions, found func(*Listing, *Entry) error) (failure error) {
	defer giveKind(&failure)
	if plain := api.WithoutLongPrefix(pattern); api.StartsWithDrive(plain) {
		pattern, options.IgnoreCase = api.Slashed([]byte(plain)), true
	}
	pattern = filepath.ToSlash(pattern)
	if _, err := api.ParsePattern(pattern, options.IgnoreCase); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chosen, err := c.listRequest(ctx, ListOptions{Source: options.Source})
	if err != nil {
		return err
	}
	backups := c.list(ctx, chosen)
	if options.Job != "" {
		backups = c.backupsOfJob(ctx, options.Source, options.Job)
	}
	request := &api.FindRequest{Pattern: []byte(pattern), IgnoreCase: options.IgnoreCase, Source: chosen.Source, Nonce: rand.Uint64()}
	var searches []*search
	var weight uint64
	var damage []error
	finish := func(s *search) error {
		err := c.report(ctx, s, found)
		if KindOf(s.err) == vault.Damaged {
			damage, err = append(damage, err), nil
		}
		return err
	}
	for backup, err := range backups {
		if err != nil {
			return err
		}
		// The first goes alone, for the ticket that keeps the others out of the audit trail.
		for weight += searchWeight(backup); len(searches) > 0 && (weight > findAhead || request.Ticket == nil); searches = searches[1:] {
			if err := finish(searches[0]); err != nil {
				return err
			}
			if weight -= searchWeight(searches[0].backup); searches[0].request.Ticket != nil {
				request.Ticket = searches[0].request.Ticket
			}
		}
		s := &search{backup: backup, request: request.CloneVT(), asked: make(chan struct{})}
		s.request.Backup, searches = backup.ID[:], append(searches, s)
		go func() {
			defer close(s.asked)
			c.nextPage(ctx, s)
		}()
	}
	for _, s := range searches {
		if err := finish(s); err != nil {
			return err
		}
	}
	if len(damage) > 1 {
		return vault.Errorf(vault.Damaged, "%w; and %d more could not be searched, which check names", damage[0], len(damage)-1)
	}
	return errors.Join(damage...)
}

func searchWeight(b *Listing) uint64 { return min(1+b.Files/filesPerWeight, findHeaviest) }

func (c *Client) nextPage(ctx context.Context, s *search) {
	route := c.routeTo(s.backup.ID).With(remote.Query)
	s.page, s.err = api.Find.Call(ctx, route, s.request)
	if other := s.backup.ID.Home().Other(); KindOf(s.err) == vault.Damaged && route.Reaches(other) {
		s.page, s.err = api.Find.Call(ctx, route.At(other), s.request)
	}
}

func (c *Client) report(ctx context.Context, s *search, found func(*Listing, *Entry) error) error {
	for <-s.asked; s.err == nil; c.nextPage(ctx, s) {
		if copied, none := vault.ID16[BackupID](s.page.ReplacedBy); none == nil {
			listing := *s.backup // the copy has its source and its date
			listing.ID = copied
			s.backup, s.request.Backup, s.request.From = &listing, copied[:], nil
			continue
		}
		for _, match := range s.page.Matches {
			if err := found(s.backup, match.Entry()); err != nil {
				return err
			}
		}
		if s.request.From, s.request.Ticket = s.page.Next, s.page.Ticket; len(s.page.Next) == 0 {
			return nil
		}
	}
	if KindOf(s.err) == NotFound {
		return nil
	}
	return vault.Errorf(KindOf(s.err), "search backup %s: %w", s.backup.ID, s.err)
}
