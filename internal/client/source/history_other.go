//go:build !linux

package source

import "github.com/lockvault/lockvault/internal/protocol/api"

func (*Disk) historyOf(handle) *api.VolumeHistory             { return nil }
func (*Disk) bridge(_ handle, _, _ *api.VolumeHistory) bridge { return nil }
func (handle) listsChanges() bool                             { return false }
func (handle) isSnapshotOf(handle) bool                       { return false }
func (handle) isStub(*Node) bool                              { return false }
func (handle) isPristine() bool                               { return false }
func (handle) hidesNoFiles(string) bool                       { return false }
func (handle) isOnBtrfs() bool                                { return false }
func (handle) hasSubvolume(string) bool                       { return false }
