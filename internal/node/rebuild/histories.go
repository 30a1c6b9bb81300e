package rebuild

import (
	"context"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// Disks that a cell has left may return, and their log must not pass the marks by counts that the present one never had (R16).
// So a log that takes over counts its packs on from the marks. Both sites share the other counts, which fall only on an
// operator's word. The history that goes on then begins a new era, and no log of an earlier one reaches its marks.

// rise logs that the cell's era and its count of packs are no lower than these.
func (s *Service) rise(ctx context.Context, era, packs uint64) error {
	if has := view(s, levelOf); era <= has.Era && packs <= has.Packs {
		return nil
	}
	_, err := s.Log.Propose(ctx, rsm.Rebuild, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{riseCommand}, era), packs))
	return err
}

// joinEra follows the copying of all of the twin's records.
func (s *Service) joinEra(ctx context.Context, from *twinReader) error {
	return s.rise(ctx, from.Era, 0)
}

// takeOver comes last before a log is called current. A twin that is not current yet will learn of a new era as it compares itself.
func (s *Service) takeOver(ctx context.Context, theirs *Marks) error {
	var era uint64
	pardon := view(s, pardoned)
	forgotten := pardon.Beyond(s.levelNow(pardon))
	if forgotten.Packs = 0; !theirs.Current && forgotten != (highwater.Level{}) {
		era = pardon.Era + 1
	}
	marks, _ := s.membersMarks(ctx)
	return s.rise(ctx, era, marks.Packs)
}
