package node

import (
	"fmt"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/stores/keys"
)

const keysDir = "keys"

// keyDir names the cluster and the node, since a host's nodes share its key_dir.
func (n *node) keyDir() string {
	if n.config.KeyDir == "" {
		return n.dir(keysDir)
	}
	return filepath.Join(n.config.KeyDir, fmt.Sprintf("keys-%x-%d", n.config.Map.ClusterId, n.config.ID))
}

func (n *node) placeKeys() error {
	copiedBy, err := keys.Place{
		FS: n.host.FS, Dir: n.keyDir(), Former: n.dir(keysDir), AcceptCopies: n.config.AcceptCopyOnWrite || n.config.Dev,
	}.Prepare()
	if copiedBy != "" {
		n.warnInStatus("keys are on " + copiedBy + ", which keeps erased ones on the disk: give a key_dir on ext4 or XFS")
	}
	return err
}
