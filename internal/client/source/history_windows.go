package source

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/winfile"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// historyOf returns how far the change journal of an NTFS volume has come. The position is 0 if it cannot be read.
func (d *Disk) historyOf(h handle) *api.VolumeHistory {
	v, err := winfile.VolumeOf(h.file)
	if err != nil || !h.volume().local {
		return nil
	}
	journal, err := v.Journal()
	if err != nil {
		journal = winfile.Journal{}
	}
	sum := sha256.Sum256(fmt.Appendln(nil, d.sight, "ntfs", v.Serial, journal.ID))
	return &api.VolumeHistory{Identity: binary.BigEndian.Uint64(sum[:]), Position: journal.Next}
}

// bridge returns one between two records of the same volume and journal, or nil.
func (d *Disk) bridge(_ handle, before, now *api.VolumeHistory) bridge {
	switch {
	case now.Position < before.Position:
		return nil
	case d.TrustRestarts:
		return func(*Node, *tree.Entry) bool { return true }
	case before.Position == 0:
		return nil
	}
	return func(file *Node, _ *tree.Entry) bool {
		opened, err := d.open(file, false)
		if err != nil {
			return false
		}
		defer opened.Close()
		last, err := winfile.LastChange(opened.file)
		return err == nil && last < before.Position
	}
}

// isSnapshotOf reports whether h is in a shadow copy of the volume that holds live.
func (h handle) isSnapshotOf(live handle) bool {
	return h.isInShadow() && !live.isInShadow() && string(h.volumeName()) == string(live.volumeName())
}
