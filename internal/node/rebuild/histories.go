package rebuild

import (
	"context"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// Disks that a cell has left may return, and their log must not pass the marks by counts that the present one never had (R16).
// So a log that takes over counts its packs on from the marks. Both sites share the other counts, which fall only on an
// operator's word. The history that goes on then begins a new era, and no log of an earlier one reaches its marks.

// newPacks leaves out those that the log has copied. The marks have counted them before, and the disks that it replaced have them.
func newPacks(r rsm.Reader) uint64 {
	totals := packdir.Sum(r)
	return totals.RegisteredPacks - totals.CopiedPacks
}

// rise logs that the cell's era and its count of packs are no lower than these.
func (s *Service) rise(ctx context.Context, era, packs uint64) error {
	if has := view(s, levelOf); era <= has.Era && packs <= has.Packs {
		return nil
	}
	_, err := s.Log.Propose(ctx, rsm.Rebuild, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{riseCommand}, era), packs))
	return err
}

// mayBeGivenUp reports whether a twin's log is of an earlier era. What that has, and this history lacks, could make up
// for what this log lacks in any count. So it is copied only into a log that reaches the marks by itself.
func (s *Service) mayBeGivenUp(twin *Outline) bool { return twin.GetEra() < view(s, levelOf).Era }

// takeOver comes last before a log is called current. Only then does it join the twin's era, for the same reason.
// A twin that is not current yet will learn of a new one as it compares itself.
func (s *Service) takeOver(ctx context.Context, theirs *Marks, twin *Outline) error {
	era, pardon := twin.Era, view(s, pardoned)
	forgotten := pardon.Beyond(s.levelNow(pardon))
	if forgotten.Packs = 0; !theirs.Current && forgotten != (highwater.Level{}) {
		era = max(era, pardon.Era+1)
	}
	marks, _ := s.membersMarks(ctx)
	return s.rise(ctx, era, marks.Packs)
}
