// Package compare holds a new backup against the earlier ones of its line, by their trees and never by a client's account.
//
// It counts how much was replaced (R30), and finds what has been emptied or could not be read (R17). Its findings go into the
// backup's record, where policies read them. An earlier backup that cannot be read never fails a new one: both are then kept.
package compare

import (
	"context"
	"log/slog"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Log    rsm.Log
	Logger *slog.Logger
	Clock  *clock.Wall
	Twin   *twin.Service
	Keys   *keys.Service
	// Fetch reads and opens chunks at this site.
	Fetch tree.Fetch
	// Lookup asks the index. It returns a ref or zero for each chunk.
	Lookup func(context.Context, []vault.ChunkID) []vault.Ref
}

// Service compares backups at one node.
type Service struct{ Config }

// New returns a service which, while its node leads the cell, also judges again the backups whose predecessors have changed.
func New(config Config) *Service {
	s := &Service{config}
	s.leadRejudging()
	return s
}

func (s *Service) manifest(ctx context.Context, b *catalog.Backup) (*api.Manifest, error) {
	return s.Keys.StartRead(b).Manifest(ctx)
}
