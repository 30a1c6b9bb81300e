package packs

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

// AppendUrgent is Append for chunks that a full cell must still take, such as the tree of a redacted copy.
// They come in one call's worth, and get packs of their own.
func (s *Service) AppendUrgent(chunks []pack.Chunk) (*Pending, error) {
	if _, err := s.admit(chunks); err != nil {
		return nil, err
	}
	pending := new(Pending)
	for some := range slices.Chunk(chunks, vault.MaxSlots) {
		p := s.newPack(s.chooseCell(InTurn))
		p.id = p.id.Urgent()
		p.add(some, pending)
		go s.flush(p)
	}
	return pending, nil
}
