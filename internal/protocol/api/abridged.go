package api

import "encoding/binary"

// DateOfOrder returns the date, in Unix milliseconds, that an Abridgement takes a backup's order for.
func DateOfOrder(order uint64) int64 { return int64(order / 1000) }

// LastPosition returns the last position in a listing that the abridgement covers.
func (a *Abridgement) LastPosition() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(max(a.Before, 1))*1000-1)
}
