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

// KeyPlace says where a node keeps its key shards, which an erasure must be able to overwrite (R14).
type KeyPlace struct {
	// KeyDir is a folder for them outside the data folder, which several nodes may share.
	KeyDir string `json:"key_dir,omitempty"`
	// AcceptCopyOnWrite lets a new node keep them on a file system that never writes in place.
	// It gains nodes on ZFS and the like with no key_dir (not measured). Off, since erased key shards stay readable on such a disk. Turn it
	// on when the disks are encrypted and no other file system is at hand. See journal/key-slots.md.
	AcceptCopyOnWrite bool `json:"accept_copy_on_write,omitempty"`
}
