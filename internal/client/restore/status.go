package restore

import (
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// status is what a restore needs to know of an entry on disk. What a system does not tell is zero.
type status struct {
	kind           tree.Kind
	mounted        bool // it is the top of a file system
	device, inode  uint64
	links          uint64
	mode, uid, gid uint32
	major, minor   uint32
	size           int64
	modified       time.Time
	changed        int64 // in Unix nanoseconds
}

func (s status) isDir() bool { return s.kind == tree.Dir }

// startsVolume reports whether the entry is on another file system than the folder that holds it.
func (s status) startsVolume(in status) bool { return s.mounted || s.isDir() && s.device != in.device }

func (s status) isLike(other status) bool {
	return s.kind == other.kind && s.size == other.size && s.modified.Equal(other.modified)
}
