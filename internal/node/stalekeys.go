package node

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// A host's nodes share its key_dir, which outlives their disks. No erasure reaches the shards that a replaced or removed
// node has left there, and nothing will read them again (R8). So the nodes that stay on the host wipe them (R15).

// watchStaleKeys has the node do so for each new map, and name a failure in its report until a try succeeds.
func (n *node) watchStaleKeys() {
	var failure atomic.Pointer[string]
	n.reporters = append(n.reporters, func(report *api.NodeReport) {
		if problem := failure.Load(); problem != nil {
			report.Problems = append(report.Problems, *problem)
		}
	})
	n.start(func(ctx context.Context) {
		var done *roll
		for live := true; live; live = pace.Tick(ctx, mapCheck) {
			// Until the cell has met its twin, its map may be one that the cluster has given up.
			now := n.roll.Load()
			if now == done || !n.rebuild.Compared() {
				continue
			}
			if err := n.wipeStaleKeys(now); err != nil {
				failure.Store(new("It cannot wipe the key shards that a replaced node has left on its host: " + err.Error()))
				continue
			}
			done = now
			failure.Store(nil)
		}
	})
}

func (n *node) wipeStaleKeys(r *roll) error {
	names, err := n.host.FS.List(n.config.KeyDir)
	for _, name := range names {
		number, ofCluster := strings.CutPrefix(name, n.keyDirPrefix())
		id, malformed := strconv.ParseUint(number, 10, 32)
		if ofCluster && malformed == nil && vault.NodeID(id) != n.config.ID && r.hasDropped(vault.NodeID(id)) {
			err = errors.Join(err, keys.WipeFolder(n.host.FS, filepath.Join(n.config.KeyDir, name)))
		}
	}
	return err
}
