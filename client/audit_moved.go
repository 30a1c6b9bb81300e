package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/audit"
)

// A check of a site that was alone on old disks may end among entries which the site has moved since.
// Put back where they stood, they must give the hash that the check saw.

// move is what a trail-moved entry says.
type move struct{ from, to, count uint64 }

// asItStood undoes what the move did to an event: it marks as repeats those that the entries in their place have too.
// One that was a repeat already names an entry that has moved with it. earlier has the contents of those, in order.
func (m move) asItStood(event *audit.Event, earlier [][sha256.Size]byte) *audit.Event {
	original, of := event.Original()
	if of < m.from || of-m.from < uint64(len(earlier)) && earlier[of-m.from] == contentOf(original) {
		return event
	}
	return original
}

// contentOf is the same for an event wherever it stands.
func contentOf(event *audit.Event) [sha256.Size]byte {
	unlinked := event.CloneVT()
	unlinked.Number, unlinked.Previous = 0, nil
	raw, _ := unlinked.MarshalVT() // no field can fail
	return sha256.Sum256(raw)
}

func (t *trailReader) noteMove() {
	var m move
	if _, err := fmt.Sscanf(t.event.Detail, audit.MovedFormat, &m.count, &m.from); err == nil && m.count < t.event.Number {
		m.to = t.event.Number - m.count
		t.moves = append(t.moves, m)
	}
}

// withoutMoved returns the points that no move accounts for. It reads the trail again for each move that might.
func (t *trailReader) withoutMoved(ctx context.Context, points []AuditTrail) ([]AuditTrail, error) {
	for _, m := range t.moves {
		if !slices.ContainsFunc(points, func(k AuditTrail) bool { return m.from <= k.Entries && k.Entries-m.from < m.count }) {
			continue
		}
		var stood audit.Chain
		var contents [][sha256.Size]byte
		for again := (&trailReader{route: t.route, origin: t.origin, site: t.site, cell: t.cell}); again.Length < m.to+m.count-1; {
			if err := again.advance(ctx); err != nil {
				return nil, err
			} else if again.event == nil {
				break
			}
			if again.Length == m.from {
				stood = audit.Chain{Length: m.from - 1, Hash: again.event.Previous}
			}
			if again.Length >= m.to {
				event := m.asItStood(again.event, contents)
				contents = append(contents, contentOf(event))
				stood.Append(event)
				points = slices.DeleteFunc(points, func(k AuditTrail) bool { return k.isAt(stood) })
			}
		}
	}
	return points, nil
}

func (k AuditTrail) isAt(end audit.Chain) bool {
	return k.Entries == end.Length && k.Hash == hex.EncodeToString(end.Hash)
}
