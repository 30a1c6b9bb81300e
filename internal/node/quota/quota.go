// Package quota keeps one source from filling the cluster.
//
// What a source is charged is never less than the chunks that its backups reach,
// and is worked out by the servers from the packs. A source with no quota costs nothing here.
package quota

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	maxQuotas   = 1024
	recordBytes = catalog.LeastRecordBytes
	maxSenders  = 1 << 16
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	// Size returns the stored bytes of chunks.
	Size func(context.Context, refset.Set) (uint64, error)
	// SpreadMap returns once this node's map is in force in every cell.
	SpreadMap func(context.Context) error
	// UpdateMap changes the map at both sites.
	UpdateMap func(context.Context, *requests.Request, func(*site.Map) error) (*site.Map, error)
}

// Service judges one gateway's uploads.
type Service struct {
	config  Config
	senders *lru.Cache[string, *sender]
	refused *lru.Cache[string, refusedSource]
}

// New registers the calls about quotas.
func New(config Config) (s *Service, err error) {
	s = &Service{config: config}
	if s.refused, err = lru.New[string, refusedSource](maxRefused); err != nil {
		return nil, err
	}
	if s.senders, err = lru.New[string, *sender](maxSenders); err != nil {
		return nil, err
	}
	api.SetQuota.Handle(config.Server, s.set)
	reserveCall.Handle(config.Server, s.serveReserve)
	api.GetUsage.Handle(config.Server, s.serveUsage)
	return s, nil
}

// limitOf is 0 for a redaction, which only takes away.
func (s *Service) limitOf(u *catalog.Upload) uint64 {
	if u.Replaces != nil {
		return 0
	}
	return s.quotaOf(u.Source)
}

func (s *Service) quotaOf(source string) uint64 { return s.config.Peers.Map().QuotaOf(source) }

// checkCell keeps a source from using its quota once in every cell.
func (s *Service) checkCell(u *catalog.Upload) error {
	belongs := s.config.Peers.Map().CellFor(u.Source) == u.ID().Cell()
	if !belongs {
		s.config.Log.View(func(r rsm.Reader) { belongs = catalog.Newest(r, u.Source) != nil })
	}
	if !belongs {
		return vault.Errorf(vault.Failed, "source %q has a quota, and now belongs to another cell: back up again", u.Source)
	}
	return nil
}

// refusal is an error of kind Full that no room on the disks would lift.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func refuse(format string, args ...any) error {
	return refusal{vault.Errorf(vault.Full, format, args...)}
}

// Refused reports whether an error of this node's came from a quota.
func Refused(err error) bool {
	_, ok := errors.AsType[refusal](err)
	return ok
}

func overQuota(source string, limit, used uint64) error {
	return refuse("this backup would take source %q over its quota of %s, of which its backups use at least %s",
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
	used, err := s.refine(ctx, request.Source, func(*catalog.Account) bool { return false })
	return &api.Usage{Backups: used.Backups, Bytes: used.AtMost, Limit: s.quotaOf(request.Source)}, err
}

func (s *Service) set(ctx context.Context, from *vault.Identity, change *api.QuotaChange) (*api.Empty, error) {
	if err := policy.CheckPatterns([]string{change.Sources}); err != nil {
		return nil, err
	}
	request, err := requests.For(from, change)
	if err != nil {
		return nil, err
	}
	detail := fmt.Sprintf("%q: %d bytes", change.Sources, change.Bytes)
	if change.Bytes == 0 {
		detail = fmt.Sprintf("%q: removed", change.Sources)
	}
	_, err = s.config.UpdateMap(ctx, request, func(m *site.Map) error {
		before := len(m.Quotas)
		m.Quotas = slices.DeleteFunc(m.Quotas, func(q *site.Quota) bool { return q.Sources == change.Sources })
		if request.Events = nil; change.Bytes > 0 || len(m.Quotas) < before {
			request.Events = []*catalog.Event{{Action: "quota", By: from.Name, Detail: detail}}
		}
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
	return new(api.Empty), s.config.SpreadMap(ctx)
}
