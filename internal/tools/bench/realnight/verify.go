package realnight

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

const restoresAtOnce = 32

// verify checks both sites' listings, and restores every backup that is left: the last
// night's from both sites, and each older one from the site that it was not sent to.
func (r *run) verify(ctx context.Context, result *Result) error {
	type restore struct {
		saved
		site int
	}
	var restores []restore
	for at := range r.Sites {
		if err := r.checkListing(ctx, at); err != nil {
			return fmt.Errorf("at %s: %w", r.SiteName(at), err)
		}
	}
	for _, s := range r.kept {
		for at := range r.Sites {
			if s.night == r.Nights || at != s.number%len(r.Sites) {
				restores = append(restores, restore{s, at})
			}
		}
	}
	var total atomic.Int64
	began := time.Now()
	err := stage.Each(ctx, restores, restoresAtOnce, func(ctx context.Context, _ int, one restore) error {
		c, err := client.New(r.configs[one.number], client.Options{Site: r.SiteName(one.site), Cache: cache.None{}})
		if err != nil {
			return err
		}
		defer c.Close()
		if err := one.compare(ctx, c, &total); err != nil {
			return fmt.Errorf("restore night %d of %s at %s: %w", one.night, one.name, r.SiteName(one.site), err)
		}
		return nil
	})
	result.Restored, result.RestoredBytes, result.RestoreTime = len(restores), total.Load(), time.Since(began).Seconds()
	return err
}

// checkListing fails unless the site lists, for these machines, exactly what was kept.
func (r *run) checkListing(ctx context.Context, at int) error {
	expected, ours := map[client.BackupID]string{}, map[string]bool{}
	for _, s := range r.kept {
		expected[s.id], ours[s.name] = s.name, true
	}
	for listed, err := range r.Sites[at].List(ctx, "") {
		if err != nil {
			return err
		}
		if ours[listed.Source] && (expected[listed.ID] != listed.Source || listed.Unconfirmed) {
			return fmt.Errorf("backup %s of %s is wrongly listed", listed.ID, listed.Source)
		}
		delete(expected, listed.ID)
	}
	if len(expected) > 0 {
		return fmt.Errorf("%d acknowledged backups are not listed", len(expected))
	}
	return nil
}

var errDiffers = errors.New("it differs from what was backed up")

func (s saved) compare(ctx context.Context, from *client.Client, total *atomic.Int64) error {
	seen := make([]bool, len(s.files))
	left, check := len(seen), &comparer{}
	err := from.Read(ctx, s.id, client.ReadOptions{}, func(e *client.Entry, restored io.Reader) error {
		if e.Kind != client.File {
			return nil
		}
		at, found := s.find(e.Path)
		if !found || seen[at] {
			return fmt.Errorf("%s: %w", e.Path, errDiffers)
		}
		seen[at], left, check.want, check.offset = true, left-1, s.files[at].content, 0
		n, err := io.Copy(check, restored)
		if total.Add(n); err == nil && n != check.want.size() {
			err = errDiffers
		}
		return err
	})
	if err == nil && left > 0 {
		return errDiffers
	}
	return err
}

// comparer is a writer that takes only the bytes that it wants.
type comparer struct {
	want    content
	offset  int64
	scratch bytes.Buffer
}

func (c *comparer) Write(got []byte) (int, error) {
	c.scratch.Grow(len(got))
	want := c.scratch.AvailableBuffer()[:len(got)]
	if n, _ := c.want.ReadAt(want, c.offset); !bytes.Equal(want[:n], got) {
		return 0, errDiffers
	}
	c.offset += int64(len(got))
	return len(got), nil
}
