package client

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Quota limits each of the sources that a pattern stands for.
type Quota struct {
	// Sources is a name, or the start of several followed by *.
	Sources string `json:"sources"`
	Bytes   uint64 `json:"bytes"`
}

// Usage is what a source is charged for.
type Usage struct {
	// Quota is 0 for none.
	Quota   uint64 `json:"quota"`
	Bytes   uint64 `json:"bytes"`
	Backups uint64 `json:"backups"`
}

// SetQuota sets a quota, or with 0 bytes removes it. It removes no backup.
func (c *Client) SetQuota(ctx context.Context, quota Quota) (failure error) {
	defer giveKind(&failure)
	if quota.Bytes > 0 {
		if err := c.checkNotGlobs(ctx, quota.Sources); err != nil {
			return err
		}
	}
	change := &api.QuotaChange{Sources: quota.Sources, Bytes: quota.Bytes}
	_, err := judged(ctx, c.anywhere(0), mapJudge, api.SetQuota, change, &change.Ticket)
	return err
}

// RemoveQuota removes a quota. It fails as NotFound only once no cell has it, so a repeat finishes an earlier removal.
func (c *Client) RemoveQuota(ctx context.Context, sources string) (failure error) {
	defer giveKind(&failure)
	quotas, err := c.Quotas(ctx)
	if err == nil {
		err = c.SetQuota(ctx, Quota{Sources: sources})
	}
	if err == nil && !slices.ContainsFunc(quotas, func(q Quota) bool { return q.Sources == sources }) {
		return vault.Errorf(NotFound, "no quota has the pattern %q", sources)
	}
	return err
}

// Quotas returns all quotas.
func (c *Client) Quotas(ctx context.Context) (_ []Quota, failure error) {
	defer giveKind(&failure)
	list, err := remote.ListRecords(ctx, c.anywhere(0).Prefer(0), record.Quota, api.ListQuotas)
	if err != nil {
		return nil, err
	}
	all := []Quota{}
	for _, q := range list.Quotas {
		all = append(all, Quota{q.Sources, q.Bytes})
	}
	return all, nil
}

// usagesAtOnce bounds the calls of Usages, each of which may have a cell measure a source's backups.
const usagesAtOnce = 8

// SourceUsage is one source's Usage.
type SourceUsage struct {
	Source string `json:"source"`
	Usage
}

// Usages returns, in order of name, the Usage of each source that has committed backups and matches a glob, as in ListOptions.
// It fails as NotFound if there is none.
func (c *Client) Usages(ctx context.Context, pattern string) (_ []SourceUsage, failure error) {
	defer giveKind(&failure)
	sources := map[string]bool{}
	for backup, err := range c.Backups(ctx, ListOptions{Source: pattern}) {
		if err != nil {
			return nil, err
		}
		sources[backup.Source] = true
	}
	if len(sources) == 0 {
		return nil, vault.Errorf(NotFound, "no committed backup's source matches %q", pattern)
	}
	all := make([]SourceUsage, len(sources))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(usagesAtOnce)
	for i, source := range slices.Sorted(maps.Keys(sources)) {
		calls.Go(func() error {
			used, err := c.Usage(ctx, source)
			if err == nil {
				all[i] = SourceUsage{source, *used}
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return all, nil
}

// Usage returns what the source with this very name is charged for, and its quota.
func (c *Client) Usage(ctx context.Context, source string) (_ *Usage, failure error) {
	defer giveKind(&failure)
	m, err := c.cluster.Current(ctx)
	if err != nil {
		return nil, err
	}
	cell, err := c.cluster.CellOf(ctx, m, source)
	if err != nil {
		return nil, err
	}
	used, err := api.GetUsage.Call(ctx, c.anywhere(cell).With(remote.Query), &api.UsageRequest{Source: source})
	if err != nil {
		return nil, err
	}
	return &Usage{Quota: used.Limit, Bytes: used.Bytes, Backups: used.Backups}, nil
}
