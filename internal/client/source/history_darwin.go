package source

import "github.com/lockvault/lockvault/internal/protocol/api"

func (*Disk) historyOf(handle) *api.VolumeHistory             { return nil }
func (*Disk) bridge(_ handle, _, _ *api.VolumeHistory) bridge { return nil }
func (handle) isSnapshotOf(handle) bool                       { return false }
