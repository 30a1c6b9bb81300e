package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// GetMap asks any node for the cluster's shape and settings.
var GetMap = wire.NewMethod[GetMapRequest, GetMapReply]("settings.map", vault.AnyUser|vault.RoleNode, wire.Recovery)

// CurrentMap asks a site's cell 0 for a map that has every change which was acknowledged before the call.
var CurrentMap = wire.NewMethod[GetMapRequest, GetMapReply]("settings.current", vault.AnyUser, wire.Recovery|wire.NeedsLeader)
