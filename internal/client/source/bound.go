package source

import (
	"path"

	"github.com/moby/sys/mountinfo"
)

// A container that has two folders of one file system as two volumes cannot rename between them, so its mv makes a copy.

// boundFolders holds the folders that any process of this machine has mounted.
type boundFolders map[boundFolder]bool

type boundFolder struct {
	major, minor int
	root         string // its path within its file system
}

// around returns the deepest of them that holds a path below a mount, and is not that mount's own top. m may be nil.
func (all boundFolders) around(m *mountinfo.Info, below string) string {
	if m == nil {
		return ""
	}
	for root := path.Join(m.Root, below); len(root) > max(len(m.Root), 1); root = path.Dir(root) {
		if all[boundFolder{m.Major, m.Minor, root}] {
			return root
		}
	}
	return ""
}
