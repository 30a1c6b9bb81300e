package night

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

const (
	// sampleOneIn sets how many backups of the earlier nights are restored.
	sampleOneIn = 25
	// Each site's restores are spread over this many clients.
	readers        = 16
	restoresAtOnce = 1024
)

// verify runs a last cleanup, so that it would find what that destroys, and then checks both sites.
func (r *run) verify(ctx context.Context, result *Result) error {
	if _, err := r.Sites[0].GC(ctx); err != nil {
		return err
	}
	usage, err := r.Usage(ctx)
	if err != nil {
		return err
	}
	result.Chunks, result.DuplicateChunks = usage.Sites[0].Chunks, usage.Sites[0].DuplicateChunks
	if result.Imbalance, err = r.Imbalance(ctx); err != nil {
		return err
	}

	var chosen []*stage.Saved
	for night, saved := range r.saved {
		for i := range saved {
			if night == r.Nights-1 || i%sampleOneIn == night%sampleOneIn {
				chosen = append(chosen, &saved[i])
			}
		}
	}
	result.Restored = len(chosen) * len(r.Sites)
	group, ctx := errgroup.WithContext(ctx)
	for at := range r.Sites {
		group.Go(func() error {
			err := r.checkListing(ctx, r.Sites[at])
			if err == nil {
				err = r.checkRestores(ctx, at, chosen)
			}
			if err != nil {
				return fmt.Errorf("at %s: %w", r.SiteName(at), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// checkListing fails unless the site lists, for these machines, exactly what was acknowledged and not erased.
func (r *run) checkListing(ctx context.Context, at *client.Client) error {
	expected, ours := map[client.BackupID]*stage.Saved{}, map[string]bool{}
	for _, saved := range r.saved {
		for i := range saved {
			if ours[saved[i].Machine.Name] = true; !saved[i].Erased {
				expected[saved[i].ID] = &saved[i]
			}
		}
	}
	for listed, err := range at.List(ctx, "") {
		if err != nil {
			return err
		}
		if !ours[listed.Source] {
			continue
		}
		saved := expected[listed.ID]
		if saved == nil {
			return fmt.Errorf("backup %s of %s is listed, but was erased or not acknowledged in this run", listed.ID, listed.Source)
		}
		if listed.Source != saved.Machine.Name || listed.Unconfirmed || listed.LockedUntil.IsZero() == saved.Locked {
			return fmt.Errorf("backup %s is listed with the wrong source, state or lock", listed.ID)
		}
		delete(expected, listed.ID)
	}
	for id := range expected {
		return fmt.Errorf("%d acknowledged backups are not listed, such as %s", len(expected), id)
	}
	return nil
}

func (r *run) checkRestores(ctx context.Context, at int, chosen []*stage.Saved) error {
	var clients [readers]*client.Client
	for i := range clients {
		c, err := client.New(r.Config, client.Options{Site: r.SiteName(at), Cache: cache.None{}})
		if err != nil {
			return err
		}
		defer c.Close()
		clients[i] = c
	}
	return stage.Each(ctx, chosen, restoresAtOnce, func(ctx context.Context, i int, saved *stage.Saved) error {
		_, err := stage.Verify(ctx, clients[i%readers], saved, client.ReadOptions{})
		switch {
		case !saved.Erased:
			return err
		case !errors.Is(err, client.NotFound):
			return fmt.Errorf("erased backup %s is not gone: its restore gave %w", saved.ID, err)
		}
		return nil
	})
}
