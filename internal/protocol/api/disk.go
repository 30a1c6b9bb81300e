package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// AcceptDisk tells the node that answers that it is on the right disk, and that its former one is gone for good.
var AcceptDisk = wire.NewMethod[AcceptDiskRequest, Empty]("disk.accept", vault.RoleAdmin, wire.Ordinary)
