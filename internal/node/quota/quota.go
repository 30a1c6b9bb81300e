// Package quota keeps one source from filling the cluster.
//
// What a source is charged is never less than the chunks that its backups reach,
// and is worked out by the servers from the packs. A source with no quota costs nothing here, unless it locks a backup.
package quota

import (
	"context"
	"errors"
	"slices"

	"github.com/dustin/go-humanize"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const (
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
	// Space returns the figures of this node's disk.
	Space func() shard.Space
	// Limits has the quotas.
	Limits Limits
	// TwinHasParked reports whether the twin had any parked backup a moment ago.
	TwinHasParked func(context.Context) (bool, error)
	// BegunIn reports whether a cell has a backup of a source at either site, if only a running or parked one.
	BegunIn func(ctx context.Context, cell vault.CellID, source string) (bool, error)
}

// Service judges one gateway's uploads.
type Service struct {
	config  Config
	senders *lru.Cache[string, *sender]
	refused *lru.Cache[string, refusedSource]
	space   spaceMeter
}

// New registers the calls about quotas.
func New(config Config) (s *Service, err error) {
	s = &Service{config: config, space: spaceMeter{peers: config.Peers, own: config.Space}}
	if s.refused, err = lru.New[string, refusedSource](maxRefused); err != nil {
		return nil, err
	}
	if s.senders, err = lru.New[string, *sender](maxSenders); err != nil {
		return nil, err
	}
	s.space.serve(config.Server)
	reserveCall.Handle(config.Server, s.serveReserve)
	parkedCall.Handle(config.Server, s.serveParked)
	cellUsageCall.Handle(config.Server, s.serveCellUsage)
	api.GetUsage.Handle(config.Server, s.serveUsage)
	return s, nil
}

// limitOf is 0 for a redaction, which only takes away.
func (s *Service) limitOf(u *catalog.Upload) uint64 {
	if u.Replaces != nil {
		return 0
	}
	return s.config.Limits.Of(u.Source)
}

// checkCell keeps a source from using its quota once in every cell. It may start in one that was its own before cells
// were added, but not once it has backups elsewhere.
func (s *Service) checkCell(u *catalog.Upload, backupsElsewhere uint64) error {
	place := slices.Index(s.config.Peers.Map().CellsFor(u.Source), u.ID().Cell())
	small := u.Began == 0 // it has no upload of its own
	mayStart := backupsElsewhere == 0 && (u.KeepsSource || small)
	// A bucket stays in the cell in which it was made, even while it is empty.
	belongs := place == 0 || place > 0 && (mayStart || api.IsBucket(u.Source))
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
	used, err := s.serveCellUsage(ctx, from, request)
	if err != nil {
		return nil, err
	}
	elsewhere, _, err := s.usedBesideAccount(ctx, request.Source)
	if err != nil {
		return nil, err
	}
	limit := s.config.Limits.Of(request.Source)
	return &api.Usage{Backups: used.Backups + elsewhere.Backups, Bytes: used.Bytes + elsewhere.Bytes, Limit: limit}, nil
}
