//go:build unix

package config

import (
	"io/fs"
	"os"
	"syscall"
)

func ownLike(file *os.File, like fs.FileInfo) error {
	owner := like.Sys().(*syscall.Stat_t)
	if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
		return err
	}
	return file.Chmod(like.Mode().Perm())
}
