package gateway

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

var errOldClient = vault.Errorf(vault.Failed, "the cluster runs release %s, which takes no backups of files from clients of 0.6.0: upgrade this client", vault.Release)

// isFromOldClient reports whether a new backup's manifest lacks what every client since 0.7.0 says of the files that it
// leaves out. Nothing else tells a client of 0.6.0 from those. They say it only once their map has vault.GuardLevel.
func (g *Gateway) isFromOldClient(manifest *api.Manifest) bool {
	c := manifest.GetCoverage()
	return c.GetVolumes() != nil && c.Switches == nil && g.Peers.Map().Level() >= vault.LineLevel
}
