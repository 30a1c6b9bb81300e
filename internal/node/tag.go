package node

import (
	"bytes"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// tagDataFolder marks the node's folder, and so any copy of it, as one that backups skip.
// A disk too full for that must not keep the node from serving.
func (n *node) tagDataFolder() {
	path, tag := n.dir(config.DataTagName), config.DataTag(n.config.Map)
	if file, err := n.host.FS.Open(path); err == nil {
		has, _ := io.ReadAll(io.LimitReader(file, int64(len(tag)))) // what is not read does not match
		if _ = file.Close(); bytes.Equal(has, tag) {
			return
		}
	}
	file, err := n.host.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err == nil {
		err = folder.Replace(n.host.FS, file, path+".new", path, tag)
	}
	if err != nil {
		n.logger.Warn("the data folder could not be tagged", "error", err)
	}
}
