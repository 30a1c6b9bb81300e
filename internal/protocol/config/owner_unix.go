//go:build unix

package config

import (
	"io/fs"
	"os"
	"syscall"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// CheckOwner refuses to let root run a node in another user's folder. The node
// would leave files there that its own user could not open at the next start.
func (n *Node) CheckOwner() error {
	info, err := os.Stat(n.DataDir)
	if err == nil && os.Geteuid() == 0 && info.Sys().(*syscall.Stat_t).Uid != 0 {
		return vault.Errorf(vault.Invalid, "%q is not root's: run the node as the folder's owner, as its systemd unit does", n.DataDir)
	}
	return nil
}

func ownLike(file *os.File, _ string, like fs.FileInfo) error {
	owner := like.Sys().(*syscall.Stat_t)
	if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
		return err
	}
	return file.Chmod(like.Mode().Perm())
}
