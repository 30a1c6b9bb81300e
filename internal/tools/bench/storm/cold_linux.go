package storm

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// forgetFiles drops the surviving site's files from the page cache.
func (r *run) forgetFiles() error {
	nodes, err := r.Dev.Nodes(r.SiteName(survivingSite))
	for _, node := range nodes {
		// Files come and go meanwhile, and one that is gone is not cached.
		_ = filepath.WalkDir(node.DataDir, func(path string, _ fs.DirEntry, _ error) error {
			if file, err := os.Open(path); err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				_ = file.Close()
			}
			return nil
		})
	}
	return err
}
