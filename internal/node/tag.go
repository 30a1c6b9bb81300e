package node

import (
	"bytes"
	"fmt"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

const (
	maxTagBytes = 1 << 10
	// ownerLine follows config.DataTag.
	ownerLine = "Node %d\n"
)

// checkTagIn refuses a data folder that names another cluster or node. Where the tag is missing or
// damaged, the cached map names the cluster, and the log the node.
func (n *node) checkTagIn(data string) error {
	tag, err := n.readSmall(filepath.Join(data, config.DataTagName), maxTagBytes)
	if err != nil {
		return fmt.Errorf("read whose %s is: %w", data, err)
	}
	var (
		cluster []byte
		owner   vault.NodeID
	)
	read, _ := fmt.Sscanf(string(tag), config.DataTagLine+ownerLine, &cluster, &owner) // read says how far it got
	const advice = "use that one's config, or another folder"
	switch {
	case len(cluster) == len(n.config.Map.ClusterId) && !bytes.Equal(cluster, n.config.Map.ClusterId):
		return vault.Errorf(vault.Invalid, "%s holds the data of another cluster, %x: %s", data, cluster, advice)
	case read == 2 && owner != n.config.ID:
		return vault.Errorf(vault.Invalid, "%s belongs to node %d, not to node %d: %s", data, owner, n.config.ID, advice)
	}
	return nil
}

// tagDataFolder says whose the folder is, and marks it, and so any copy of it, as one that backups skip.
func (n *node) tagDataFolder() error {
	n.noteInDataFolder(config.DataTagName, fmt.Appendf(config.DataTag(n.config.Map), ownerLine, n.config.ID))
	return nil
}
