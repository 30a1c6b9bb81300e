package config

import (
	"cmp"
	"os"
	"path/filepath"
)

// StateRoot returns the folder for what must outlive the data folder: state_dir, or else systemd's
// state directory, or else the config's own folder. It is empty if there is none outside the data folder.
func (n *Node) StateRoot() string {
	root := cmp.Or(n.StateDir, os.Getenv("STATE_DIRECTORY"), n.Dir)
	if inside, err := filepath.Rel(n.DataDir, root); err == nil && filepath.IsLocal(inside) {
		return ""
	}
	return root
}
