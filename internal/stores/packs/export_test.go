package packs

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

const (
	MaxFlushBytes = maxFlushBytes
	StintBytes    = stintBytes
	CacheLife     = cacheLife
)

func (s *Service) Sending() *semaphore.Weighted { return s.sending }

func (s *Service) Sharing() sync.Locker { return &s.shared.mu }

// StoreTwice stores a pack at both sites, as an append does.
func (s *Service) StoreTwice(g pack.Geometry, chunks []pack.Chunk) (vault.PackID, error) {
	p := s.newPack(s.self.CellID())
	p.geometry = g
	p.add(chunks, new(Pending))
	_, err := s.storeTwice(p)
	return p.id, err
}

// SetFree is the news that a pack would bring from a cell.
func (s *Service) SetFree(cell vault.CellID, free int64) { s.cells.Store(cell, free) }

// BePatient acts as if even a single pack had been too slow.
func (s *Service) BePatient() { s.window.patient = true }

// CountInStint acts as if a pack of that size had been stored in a cell.
func (s *Service) CountInStint(cell vault.CellID, bytes int) { s.stint.count(cell, bytes) }
