package check

import (
	"context"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The routine's cursor is kept in the cell's log, so the next leader goes on from it, and it goes back in time with the
// catalog that it describes. It is only a cache. A late or repeated command puts an earlier one back, which repeats some work.

const formatVersion = 1

var cursorKey = []byte{byte(rsm.Check), 'c'}

// Apply is the rsm.Check machine, whose one command is the cursor to save.
func Apply(store rsm.Writer, _ *rsm.Entry, command []byte) ([]byte, error) {
	if err := rsm.CheckFormat("the routine check's cursor", command, formatVersion); err != nil {
		return nil, err
	}
	store.Set(cursorKey, command)
	return nil, nil
}

// savedCursor returns nil unless the state has a cursor that can be read, and names no place beyond the log's end.
func savedCursor(r rsm.Reader, applied uint64) *Cursor {
	raw, c := r.Get(cursorKey), new(Cursor)
	if len(raw) == 0 || raw[0] != formatVersion || c.UnmarshalVT(raw[1:]) != nil {
		return nil
	}
	if max(c.Filed, c.Daily.GetUpTo()) > applied || c.Daily != nil && c.Daily.Shares == 0 {
		return nil
	}
	return c
}

// Days returns how many daily checks the cell has ended.
func Days(r rsm.Reader) uint64 { return savedCursor(r, math.MaxUint64).GetDay() }

// saveCursor logs nothing below level 4, at which each node has a cursor of its own, in memory.
func (s *service) saveCursor(ctx context.Context, c *Cursor) error {
	if s.Level() < vault.LineLevel {
		return nil
	}
	raw, err := c.MarshalVT()
	if err == nil {
		_, err = s.Log.Propose(ctx, rsm.Check, append([]byte{formatVersion}, raw...))
	}
	return err
}
