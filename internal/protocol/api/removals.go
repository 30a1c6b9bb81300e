package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var (
	// Erasing names a source's backups in one cell whose erasures have begun and not ended, at either site.
	Erasing = wire.NewMethod[ErasingRequest, BackupIDs]("backup.erasing", vault.RoleCompliance, wire.NeedsTwin)
	// Reinstate gives both sites back a locked backup that one has removed and the other has held back.
	Reinstate = wire.NewMethod[ReinstateRequest, Empty]("backup.reinstate", vault.RoleCompliance, wire.NeedsTwin)
)
