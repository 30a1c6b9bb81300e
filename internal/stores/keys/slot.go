package keys

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// SlotSize is the length of a slot in the file. It divides a disk sector, so no
// slot is ever half written.
const SlotSize = 64

const (
	slotVersion = 1
	checksumAt  = SlotSize - 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Slot is one shard of one secret, as a node stores it.
type Slot struct {
	Backup   vault.BackupID
	Secret   uint64
	Position uint8
	Shard    [ShardSize]byte
}

func (s *Slot) append(dst []byte) []byte {
	from := len(dst)
	dst = append(append(dst, slotVersion, s.Position, 0, 0), s.Backup[:]...)
	dst = append(binary.BigEndian.AppendUint64(dst, s.Secret), s.Shard[:]...)
	return binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[from:], castagnoli))
}

// ParseSlot reads the slot at the start of raw. A free or rotted slot gives
// Damaged, and one from a newer release Invalid.
func ParseSlot(raw []byte) (Slot, error) {
	if len(raw) < SlotSize || crc32.Checksum(raw[:checksumAt], castagnoli) != binary.BigEndian.Uint32(raw[checksumAt:]) {
		return Slot{}, vault.Damaged
	}
	if raw[0] != slotVersion || raw[1] >= vault.KeyShards {
		return Slot{}, vault.Errorf(vault.Invalid, "key slot format %d is not known to this release", raw[0])
	}
	return Slot{
		Position: raw[1],
		Backup:   vault.BackupID(raw[4:]),
		Secret:   binary.BigEndian.Uint64(raw[20:]),
		Shard:    [ShardSize]byte(raw[28:]),
	}, nil
}
