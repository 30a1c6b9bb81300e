package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about images whose dirty bitmap has missed a write (R28). They are for cell 0, and a source may name only itself.
var (
	FlagChain        = wire.NewMethod[ChainFlag, Empty]("image.flag", vault.RoleSource, wire.Ordinary)
	GetFlaggedChains = wire.NewMethod[FlaggedChainsRequest, FlaggedChains]("image.flagged", Readers, wire.Ordinary)
)
