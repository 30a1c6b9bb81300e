package packs

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

// NewPack names a pack for about these chunks, which hold refs to each other.
func (s *Service) NewPack(where Placement, chunks []pack.Chunk) vault.PackID {
	return s.newPack(s.cellForPack(where, sealedBytes(chunks))).id
}

func sealedBytes(chunks []pack.Chunk) (total int) {
	for i := range chunks {
		total += len(chunks[i].Sealed)
	}
	return total
}

// NewGroupPack names a pack for a group of small backups, whose trees hold its refs before it is stored.
func (s *Service) NewGroupPack(sources []string) vault.PackID {
	return s.newPack(s.BatchCell(sources...)).id
}

// Store is AppendAs and Wait, for a writer that has a deadline. The pack goes ahead of any that wait.
func (s *Service) Store(id vault.PackID, chunks []pack.Chunk) (vault.Cycles, error) {
	pending, err := s.appendAs(id, chunks, s.flush)
	if err != nil {
		return vault.Cycles{}, err
	}
	return pending.Wait(context.Background()) // storing bounds its own time
}

// AppendAs is Append for the chunks of exactly one pack, under a name that is used once.
func (s *Service) AppendAs(id vault.PackID, chunks []pack.Chunk) (*Pending, error) {
	return s.appendAs(id, chunks, s.flushInTurn)
}

func (s *Service) appendAs(id vault.PackID, chunks []pack.Chunk, flush func(*newPack)) (*Pending, error) {
	if len(chunks) > vault.MaxSlots {
		return nil, vault.Errorf(vault.Invalid, "a pack cannot hold %d chunks; the limit is %d", len(chunks), vault.MaxSlots)
	}
	if _, err := s.admit(chunks); err != nil {
		return nil, err
	}
	p, pending := emptyPack(id), new(Pending)
	p.add(chunks, pending)
	go flush(p)
	return pending, nil
}
