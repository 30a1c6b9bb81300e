package client

import (
	"context"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// ownMarks has, for each source that has needed it, how far its backups have shrunk within their own jobs.
type ownMarks map[string]map[BackupID]uint64

// of returns a listing's mark. That stays as the nodes gave it if the labels cannot be read.
func (m ownMarks) of(ctx context.Context, c *Client, l *Listing) uint64 {
	if l.ShrunkFrom == 0 || !l.JobUnknown || l.Files != 1 || l.Parked {
		return l.ShrunkFrom
	}
	if m[l.Source] == nil {
		m[l.Source] = c.marksOf(ctx, l.Source)
	}
	if own, known := m[l.Source][l.ID]; known {
		return own
	}
	return l.ShrunkFrom
}

// marksOf leaves out the backups that the nodes have not marked.
func (c *Client) marksOf(ctx context.Context, source string) map[BackupID]uint64 {
	marks := map[BackupID]uint64{}
	if self, err := c.config.Identity(); err != nil || !self.Has(api.Readers) {
		return marks
	}
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	backups, _ := c.listAll(ctx, &api.ListRequest{Source: source})
	marked := slices.DeleteFunc(slices.Clone(backups), func(l *Listing) bool { return l.ShrunkFrom == 0 })
	choose.NameOlderJobs(backups, false, sealedReader{c, ctx})
	for _, l := range marked {
		marks[l.ID] = l.ShrunkFrom
	}
	return marks
}

// withOwnMarks corrects the marks of what a listing yields.
func (c *Client) withOwnMarks(ctx context.Context, listings iter.Seq2[*Listing, error]) iter.Seq2[*Listing, error] {
	return func(yield func(*Listing, error) bool) {
		marks := ownMarks{}
		for l, err := range listings {
			if err == nil {
				l.ShrunkFrom = marks.of(ctx, c, l)
			}
			if !yield(l, err) {
				return
			}
		}
	}
}

// shrunkFrom returns a new backup's mark.
func (c *Client) shrunkFrom(ctx context.Context, saved *api.Backup) uint64 {
	l, err := listingOf(saved)
	if err != nil {
		return saved.GetShrunkFrom()
	}
	return ownMarks{}.of(ctx, c, l)
}
