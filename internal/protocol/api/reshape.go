package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Reshape adds, drains or replaces nodes, and returns the new map. It may be repeated.
// Any node answers it, but only the surviving site replaces what is lost.
var Reshape = wire.NewMethod[ReshapeRequest, GetMapReply]("cluster.reshape", vault.RoleAdmin, wire.Lengthy)

// SetTiebreaker changes the tiebreaker at both sites, and returns the new map (level 4).
var SetTiebreaker = wire.NewMethod[SetTiebreakerRequest, GetMapReply]("tiebreaker.set", vault.RoleAdmin, wire.Ordinary)
