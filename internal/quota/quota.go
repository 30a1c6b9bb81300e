// Package quota keeps one source from filling the cluster.
//
// What a source is charged is never less than the chunks that its backups reach,
// and is worked out by the servers from the packs. A source with no quota costs nothing here.
package quota

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/api"
	"github.com/lockvault/lockvault/internal/catalog"
	"github.com/lockvault/lockvault/internal/kv"
	"github.com/lockvault/lockvault/internal/policy"
	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/rsm"
	"github.com/lockvault/lockvault/internal/site"
	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

const (
	maxQuotas = 1024
	// recordBytes is charged for each backup, for its records and key shards.
	recordBytes = 4 << 10
	// maxBackups bounds the work of adding up a source that has a quota.
	maxBackups = 20_000
	maxSenders = 1 << 16
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	// Size returns the stored bytes of chunks.
	Size func(context.Context, refset.Set) (uint64, error)
	// UpdateMap changes the map at both sites, and Audit adds to the audit trail.
	UpdateMap func(context.Context, func(*site.Map) error) (*site.Map, error)
	Audit     func(context.Context, *catalog.Event) error
}

// Service judges one gateway's uploads.
type Service struct {
	config  Config
	senders *lru.Cache[string, *sender]
}

// New registers the calls about quotas.
func New(config Config) (s *Service, err error) {
	s = &Service{config: config}
	if s.senders, err = lru.New[string, *sender](maxSenders); err != nil {
		return nil, err
	}
	api.SetQuota.Handle(config.Server, s.set)
	api.GetUsage.Handle(config.Server, s.serveUsage)
	return s, nil
}

// limit returns the source's own quota, or else that of the longest pattern that stands for it, or 0.
func (s *Service) limit(source string) (bytes uint64) {
	longest := 0
	for _, q := range s.config.Peers.Map().Quotas {
		if q.Sources == source {
			return q.Bytes
		}
		if len(q.Sources) > longest && policy.Matches([]string{q.Sources}, source) {
			longest, bytes = len(q.Sources), q.Bytes
		}
	}
	return bytes
}

// limitOf is 0 for a redaction, which only takes away.
func (s *Service) limitOf(u *catalog.Upload) uint64 {
	if u.Replaces != nil {
		return 0
	}
	return s.limit(u.Source)
}

// usage adds up a source's backups in this cell.
func usage(r kv.Reader, source string) *api.Usage {
	ids := slices.Collect(catalog.Listed(r, source, nil))
	live := make(map[vault.BackupID]bool, len(ids))
	for _, id := range ids {
		live[id] = true
	}
	used := &api.Usage{Backups: uint64(len(ids))}
	for _, id := range ids {
		used.Bytes += min(charged(catalog.GetBackup(r, id), live), maxCharge)
	}
	return used
}

// maxCharge keeps sums from overflowing, whatever sizes a tree claims.
const maxCharge = 1 << 49

// charged is what a backup adds to its parent while that exists, and afterwards all of it.
func charged(b *catalog.Backup, live map[vault.BackupID]bool) uint64 {
	if b.Charge == nil {
		return recordBytes + b.LogicalBytes // it was made without a quota
	}
	if parent, none := vault.ID16[vault.BackupID](b.Charge.Parent); none == nil && live[parent] {
		return recordBytes + b.Charge.Added
	}
	return recordBytes + b.Charge.Whole
}

func (s *Service) usage(source string) *api.Usage {
	state, release := s.config.Log.Snapshot()
	defer release()
	return usage(state, source)
}

// Charge returns what to record with a backup, or fails as Full if that is over its quota. It gives nil
// for a source with none. Sizes come from the packs, since those in a tree are the client's word.
func (s *Service) Charge(ctx context.Context, u *catalog.Upload, refs, parentRefs refset.Set) (*catalog.Charge, error) {
	limit := s.limitOf(u)
	if limit == 0 {
		return nil, nil
	}
	if err := s.checkCell(u); err != nil {
		return nil, err
	}
	var parent *catalog.Backup
	if id, none := vault.ID16[vault.BackupID](u.Parent); none == nil {
		s.config.Log.View(func(r kv.Reader) { parent = catalog.GetBackup(r, id) })
	}
	if parent.GetCharge() == nil {
		parent, parentRefs = nil, nil
	}
	var (
		added, dropped uint64
		measuring      errgroup.Group
	)
	measuring.Go(func() (err error) { added, err = s.config.Size(ctx, refs.Without(parentRefs)); return err })
	measuring.Go(func() (err error) { dropped, err = s.config.Size(ctx, parentRefs.Without(refs)); return err })
	if err := measuring.Wait(); err != nil {
		return nil, err
	}
	inherited := parent.GetCharge().GetWhole()
	charge := &catalog.Charge{Whole: inherited - min(inherited, dropped) + added, Added: added, Parent: parent.GetId()}
	switch used := s.usage(u.Source); {
	case used.Backups >= maxBackups:
		return nil, vault.Errorf(vault.Full, "source %q has %d backups, which is the most that a quota allows", u.Source, used.Backups)
	case used.Bytes+recordBytes+added > limit:
		return nil, overQuota(u.Source, limit, used.Bytes)
	}
	return charge, nil
}

// checkCell keeps a source from using its quota once in every cell.
func (s *Service) checkCell(u *catalog.Upload) error {
	if s.config.Peers.Map().CellFor(u.Source) != u.ID().Cell() {
		return vault.Errorf(vault.Failed, "source %q has a quota, and now belongs to another cell: back up again", u.Source)
	}
	return nil
}

func overQuota(source string, limit, used uint64) error {
	return vault.Errorf(vault.Full, "this backup would take source %q over its quota of %s, of which its backups use %s",
		source, humanize.IBytes(limit), humanize.IBytes(used))
}

func (s *Service) serveUsage(ctx context.Context, from *vault.Identity, request *api.UsageRequest) (*api.Usage, error) {
	if err := catalog.CheckName("source", request.Source); err != nil {
		return nil, err
	}
	if !from.Has(vault.RoleAdmin|vault.RoleAuditor) && !from.Owns(request.Source) {
		return nil, vault.Errorf(vault.Denied, "this credential may not see the usage of source %q", request.Source)
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	used := s.usage(request.Source)
	used.Limit = s.limit(request.Source)
	return used, nil
}

func (s *Service) set(ctx context.Context, from *vault.Identity, change *api.QuotaChange) (*api.Empty, error) {
	if err := policy.CheckPatterns([]string{change.Sources}); err != nil {
		return nil, err
	}
	_, err := s.config.UpdateMap(ctx, func(m *site.Map) error {
		m.Quotas = slices.DeleteFunc(m.Quotas, func(q *site.Quota) bool { return q.Sources == change.Sources })
		if change.Bytes == 0 {
			return nil
		}
		if len(m.Quotas) >= maxQuotas {
			return vault.Errorf(vault.Failed, "there are already %d quotas, which is the limit: use patterns", maxQuotas)
		}
		m.Quotas = append(m.Quotas, &site.Quota{Sources: change.Sources, Bytes: change.Bytes})
		slices.SortFunc(m.Quotas, func(a, b *site.Quota) int { return strings.Compare(a.Sources, b.Sources) })
		return nil
	})
	if err != nil {
		return nil, err
	}
	detail := fmt.Sprintf("%q: %d bytes", change.Sources, change.Bytes)
	if change.Bytes == 0 {
		detail = fmt.Sprintf("%q: removed", change.Sources)
	}
	if err := s.config.Audit(ctx, &catalog.Event{Action: "quota", By: from.Name, Detail: detail}); err != nil {
		return nil, vault.Errorf(vault.Unknown, "the quota is set, but that is not yet in the audit trail: %v", err)
	}
	return new(api.Empty), nil
}
