package packs

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

// NewGroupPack names a pack for a group of small backups, whose trees hold its refs before it is stored.
func (s *Service) NewGroupPack() vault.PackID { return s.newPack(s.BatchCell()).id }

// Store is Append and Wait for a pack that the caller has laid out.
func (s *Service) Store(id vault.PackID, chunks []pack.Chunk) (vault.Cycles, error) {
	total, err := s.admit(chunks)
	if err != nil {
		return vault.Cycles{}, err
	}
	p := &newPack{id: id, chunks: chunks, bytes: total, sum: pack.Sum(0, chunks), done: make(chan struct{})}
	s.flush(p)
	return p.cycles, p.err
}
