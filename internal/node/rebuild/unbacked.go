package rebuild

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The marks find a protection by its entry in a trail, and the trails are copied before the records, which would else be audited twice.
// So a log that is about to copy a marked entry which it lacks first notes that the entry is unbacked: its record may be missing.
// That holds until it has all the records of a twin in which the entry is backed. A log that reaches the marks notes nothing (R16).

// entries has a number in each trail, or 0.
type entries = [vault.Sites]uint64

// unbackedPrefix begins the seekCommand that holds the note. No digest begins so, and the numbers fill the rest.
var unbackedPrefix = append([]byte{seekCommand}, make([]byte, sha256.Size+8-8*vault.Sites)...)

// unbacked returns the number from which each trail proves no protection.
func unbacked(r rsm.Reader) (from entries) {
	if numbers, noted := bytes.CutPrefix(r.Get(soughtKey), unbackedPrefix); noted {
		_, _ = binary.Decode(numbers, binary.BigEndian, &from) // Apply has checked its length
	}
	return from
}

func (s *Service) logUnbacked(ctx context.Context, from entries) error {
	if from == view(s, unbacked) {
		return nil
	}
	command := []byte{endSeekCommand}
	if from != (entries{}) {
		command, _ = binary.Append(bytes.Clone(unbackedPrefix), binary.BigEndian, from) // it fails only for types of no fixed size
	}
	_, err := s.Log.Propose(ctx, rsm.Rebuild, command)
	return err
}

// noteUnbacked comes before anything is copied. The twin's marks may be nil, and so may its outline if it gave none.
func (s *Service) noteUnbacked(ctx context.Context, theirs *Marks, twin *Outline) error {
	members := s.membersMarks(ctx)
	if err := s.Log.Barrier(ctx); err != nil {
		return err
	}
	own, from := members.highest(), view(s, unbacked)
	for _, marks := range []*Marks{marksAt(own), theirs} {
		level := marks.level()
		has := s.levelNowAmong(level, members.withTwin(marks))
		for origin, number := range level.Protected {
			mayCome := len(twin.GetTrailLengths()) != vault.Sites || twin.TrailLengths[origin] >= number
			if from[origin] == 0 && has.Protected[origin] < number && mayCome {
				from[origin] = number
			}
		}
	}
	return s.logUnbacked(ctx, from)
}

// noteBacked comes once all of the twin's records and registries are here.
func (s *Service) noteBacked(ctx context.Context, twin *twinReader) error {
	var theirs entries
	copy(theirs[:], twin.Unbacked)
	from := view(s, unbacked)
	for origin, number := range from {
		if twin.TrailLengths[origin] >= number && (theirs[origin] == 0 || theirs[origin] > number) {
			from[origin] = 0
		}
	}
	return s.logUnbacked(ctx, from)
}
