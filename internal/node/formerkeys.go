package node

import (
	"path/filepath"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// watchFormerKeys has status name the key shards in a data folder that this node used before, which no erasure reaches (R15).
// The node does not wipe them: the new data_dir may be the mistake, and a start on the wrong folder destroys nothing.
func (n *node) watchFormerKeys() {
	if n.mounts == nil {
		return
	}
	for data := range n.mounts.Folders {
		former := filepath.Join(data, keysDir)
		if data == n.config.DataDir || !keys.KeptApart(n.host.FS, former, n.keyDir()) || n.checkTagIn(data) != nil {
			continue
		}
		n.reporters = append(n.reporters, func(report *api.NodeReport) {
			if keys.KeptIn(n.host.FS, former) {
				report.Warnings = append(report.Warnings, "old key shards, which no erasure reaches, are left in "+former+": once status is healthy, remove its files with shred -u")
			}
		})
	}
}
