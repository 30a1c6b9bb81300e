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

// packCounts returns two counts, of which a log's is the higher. One goes on from the marks, and leaves out copied packs, which
// those may have counted before. They may not have, so the other goes on from the log's own count as it took over, with every pack.
func packCounts(r rsm.Reader) (fromMarks, fromOwn uint64) {
	totals := packdir.Sum(r)
	return numberAt(r, earlierPacksKey) + totals.RegisteredPacks - totals.CopiedPacks, numberAt(r, ownPacksKey) + totals.RegisteredPacks
}

// PackCount is how many packs a log counts towards the mark.
func PackCount(r rsm.Reader) uint64 {
	fromMarks, fromOwn := packCounts(r)
	return max(fromMarks, fromOwn)
}

// countPacksOn has both counts go on from where the log takes over.
func countPacksOn(store rsm.Writer, marked uint64) {
	fromMarks, fromOwn := packCounts(store)
	raiseNumber(store, ownPacksKey, numberAt(store, ownPacksKey)+max(fromMarks, fromOwn)-fromOwn)
	raiseNumber(store, earlierPacksKey, numberAt(store, earlierPacksKey)+max(fromMarks, marked)-fromMarks)
}

// rise logs that the cell's era and its count of packs are no lower than these.
func (s *Service) rise(ctx context.Context, era, packs uint64) error {
	if view(s, func(r rsm.Reader) bool {
		fromMarks, fromOwn := packCounts(r)
		return era <= numberAt(r, eraKey) && max(packs, fromMarks) <= fromOwn
	}) {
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
	era, pardon, members := twin.Era, view(s, pardoned), s.membersMarks(ctx)
	forgotten := pardon.Beyond(s.levelNowAmong(pardon, members.withTwin(theirs)))
	if forgotten.Packs = 0; !theirs.Current && forgotten != (highwater.Level{}) {
		era = max(era, pardon.Era+1)
	}
	return s.rise(ctx, era, members.highest().Packs)
}
