package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

const (
	maxTagBytes = 1 << 10
	// ownerLine follows config.DataTag.
	ownerLine = "Node %d\n"
)

func (n *node) readTag() ([]byte, error) { return n.readSmall(config.DataTagName, maxTagBytes) }

// readSmall returns the start of a file in the data folder, or nil if there is none.
func (n *node) readSmall(name string, most int64) ([]byte, error) {
	file, err := n.host.FS.Open(n.dir(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	raw, err := io.ReadAll(io.LimitReader(file, most))
	return raw, errors.Join(err, file.Close())
}

// checkTag refuses a data folder that names another cluster or node. Where the tag is missing or
// damaged, the cached map names the cluster, and the log the node.
func (n *node) checkTag() error {
	tag, err := n.readTag()
	if err != nil {
		return fmt.Errorf("read whose %s is: %w", n.config.DataDir, err)
	}
	var (
		cluster []byte
		owner   vault.NodeID
	)
	read, _ := fmt.Sscanf(string(tag), config.DataTagLine+ownerLine, &cluster, &owner) // read says how far it got
	const advice = "use that one's config, or another folder"
	switch {
	case len(cluster) == len(n.config.Map.ClusterId) && !bytes.Equal(cluster, n.config.Map.ClusterId):
		return vault.Errorf(vault.Invalid, "%s holds the data of another cluster, %x: %s", n.config.DataDir, cluster, advice)
	case read == 2 && owner != n.config.ID:
		return vault.Errorf(vault.Invalid, "%s belongs to node %d, not to node %d: %s", n.config.DataDir, owner, n.config.ID, advice)
	}
	return nil
}

// tagDataFolder says whose the folder is, and marks it, and so any copy of it, as one that backups skip.
func (n *node) tagDataFolder() error {
	tag := fmt.Appendf(config.DataTag(n.config.Map), ownerLine, n.config.ID)
	has, err := n.readTag()
	if err == nil && !bytes.Equal(has, tag) {
		n.writeSmall(config.DataTagName, tag)
	}
	return err
}

// writeSmall replaces a file in the data folder. A disk too full for that must not keep the node from serving.
func (n *node) writeSmall(name string, content []byte) {
	path := n.dir(name)
	file, err := n.host.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err == nil {
		err = folder.Replace(n.host.FS, file, path+".new", path, content)
	}
	if err != nil {
		n.logger.Warn("a note in the data folder could not be written", "file", name, "error", err)
	}
}
