package node

import (
	"bytes"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
)

// readSmall returns the start of a file, or nil if there is none.
func (n *node) readSmall(path string, most int64) ([]byte, error) {
	file, err := n.host.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	raw, err := io.ReadAll(io.LimitReader(file, most))
	return raw, errors.Join(err, file.Close())
}

// writeSmall replaces a file, unless it has that content already.
func (n *node) writeSmall(path string, content []byte) error {
	if has, _ := n.readSmall(path, int64(len(content))+1); bytes.Equal(has, content) {
		return nil
	}
	file, err := n.host.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return folder.Replace(n.host.FS, file, path+".new", path, content)
}

// noteInDataFolder writes a small file there. A disk too full for that must not keep the node from serving.
func (n *node) noteInDataFolder(name string, content []byte) {
	if err := n.writeSmall(n.dir(name), content); err != nil {
		n.logger.Warn("a note in the data folder could not be written", "file", name, "error", err)
	}
}
