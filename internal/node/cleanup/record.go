package cleanup

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// formatVersion is the first byte of a command and of the stored record.
const formatVersion = 1

var (
	recordKey = []byte{byte(rsm.Cleanup), 'r'}
	wipedKey  = []byte{byte(rsm.Cleanup), 'w'}
)

// Apply is the rsm.Apply of the cycle's record. A cycle begins only when the one
// before it has finished; any other command is late or repeated, and changes nothing.
func Apply(store rsm.Writer, _ *rsm.Entry, command []byte) ([]byte, error) {
	next, err := decodeRecord(command)
	if err != nil {
		return nil, err
	}
	if next.WipedFor != 0 {
		store.Set(wipedKey, binary.BigEndian.AppendUint64(nil, next.WipedFor))
		return nil, nil
	}
	if next.Saved != nil {
		applySaved(store, next.Saved, command)
		return nil, nil
	}
	now := Newest(store)
	begins := now.Finished && !next.Finished && next.Cycle == now.Cycle+1 && next.Cells >= now.Cells
	finishes := !now.Finished && next.Finished && next.Cycle == now.Cycle && next.Cells == now.Cells
	if begins || finishes || next.Recovered && next.Cycle > now.Cycle {
		store.Set(recordKey, command)
	}
	return nil, nil
}

func decodeRecord(raw []byte) (*Record, error) {
	if err := rsm.CheckFormat("a cleanup cycle's record", raw, formatVersion); err != nil {
		return nil, err
	}
	record := new(Record)
	if err := record.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Invalid, "cleanup cycle: malformed record: %v", err)
	}
	return record, nil
}

// Newest returns the site's newest cycle. Cycle 0 is finished from the start.
func Newest(r rsm.Reader) *Record {
	raw := r.Get(recordKey)
	if raw == nil {
		return &Record{Finished: true}
	}
	record, err := decodeRecord(raw)
	if err != nil {
		panic(fmt.Sprintf("read the stored record: %v", err))
	}
	return record
}

// Encode returns the record as Apply takes it.
func (r *Record) Encode() []byte {
	raw, _ := r.MarshalVT() // it has no field that can fail
	return append([]byte{formatVersion}, raw...)
}

func (r *Record) propose(ctx context.Context, log rsm.Log) error {
	_, err := log.Propose(ctx, rsm.Cleanup, r.Encode())
	return err
}
