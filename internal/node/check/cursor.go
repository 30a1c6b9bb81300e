package check

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The routine's cursor is kept in the cell's log, so the next leader goes on from it, and it goes back in time with the
// catalog that it describes. It is only a cache. A late or repeated command puts an earlier one back, which repeats some work.

const formatVersion = 1

var (
	cursorKey = []byte{byte(rsm.Check), 'c'}
	markedKey = []byte{byte(rsm.Check), 'm'}
)

// Apply is the rsm.Check machine.
func Apply(store rsm.Writer, at *rsm.Entry, raw []byte) ([]byte, error) {
	const what = "a command of the routine check"
	if err := rsm.CheckFormat(what, raw, formatVersion); err != nil {
		return nil, err
	}
	command := new(Command)
	if err := command.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Invalid, "%s is malformed: %v", what, err)
	}
	if err := rsm.CheckKnown(what, command); err != nil {
		return nil, err
	}
	if command.GetMarked() {
		store.Set(markedKey, binary.BigEndian.AppendUint64(nil, at.Index))
	} else {
		store.Set(cursorKey, raw)
	}
	return nil, nil
}

// savedCursor returns nil unless the state has a cursor that can be read, and names no place beyond the log's end.
func savedCursor(r rsm.Reader, applied uint64) *Cursor {
	raw, command := r.Get(cursorKey), new(Command)
	if len(raw) == 0 || raw[0] != formatVersion || command.UnmarshalVT(raw[1:]) != nil {
		return nil
	}
	c := command.GetSave()
	if max(c.GetFiled(), c.GetDaily().GetUpTo(), c.GetSearched(), c.GetSearch().GetMarked()) > applied {
		return nil
	}
	if c.GetDaily() != nil && c.Daily.Shares == 0 {
		return nil
	}
	return c
}

// Days returns how many daily checks the cell has ended.
func Days(r rsm.Reader) uint64 { return savedCursor(r, math.MaxUint64).GetDay() }

// lastMarked returns the index of the log at which a check last said that it had left a backup marked, or 0.
func lastMarked(r rsm.Reader) uint64 {
	if raw := r.Get(markedKey); len(raw) == 8 {
		return binary.BigEndian.Uint64(raw)
	}
	return 0
}

// logs reports whether the cluster's level allows the commands. Before that each node has a cursor of its own, in memory.
func (s *service) logs() bool { return s.Level() >= vault.LineLevel }

func (s *service) propose(ctx context.Context, command *Command) error {
	if !s.logs() {
		return nil
	}
	raw, err := command.MarshalVT()
	if err == nil {
		_, err = s.Log.Propose(ctx, rsm.Check, append([]byte{formatVersion}, raw...))
	}
	return err
}

// noteMarks has the marked backups checked again each day. If that is not logged they wait for their share's turn.
func (s *service) noteMarks(ctx context.Context) {
	if err := s.propose(ctx, &Command{Op: &Command_Marked{Marked: true}}); err != nil && ctx.Err() == nil {
		s.Logger.Warn("noting that backups are damaged failed", "error", err)
	}
}
