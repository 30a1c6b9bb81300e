package source

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/base/fileflags"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// statWithFlags asks for flags only where statx says that the file system has any, so it asks no file server.
func (h handle) statWithFlags(n *Node) error {
	var st unix.Statx_t
	err := check(func() error { return unix.Statx(int(h), "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, &st) })
	switch {
	case errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM): // an old kernel, or an old container's filter
		st.Attributes_mask = unix.STATX_ATTR_IMMUTABLE
		err = h.statAt("", unix.AT_EMPTY_PATH, n)
	case err == nil:
		n.fill(plainStat(&st))
	}
	if err != nil || st.Attributes_mask&unix.STATX_ATTR_IMMUTABLE == 0 || n.Kind != tree.File && n.Kind != tree.Dir {
		return err
	}
	bits, err := fileflags.Get(int(h))
	if err != nil { // statx has the flags that matter most, under the same numbers
		bits = uint32(st.Attributes & (unix.STATX_ATTR_IMMUTABLE | unix.STATX_ATTR_APPEND | unix.STATX_ATTR_NODUMP))
	}
	n.addReserved(tree.FileFlags, fileflags.Names(bits), nil)
	return nil
}

func plainStat(x *unix.Statx_t) *unix.Stat_t {
	st := &unix.Stat_t{
		Mode: uint32(x.Mode), Uid: x.Uid, Gid: x.Gid, Ino: x.Ino, Size: int64(x.Size), Blocks: int64(x.Blocks),
	}
	assign(&st.Dev, unix.Mkdev(x.Dev_major, x.Dev_minor))
	assign(&st.Rdev, unix.Mkdev(x.Rdev_major, x.Rdev_minor))
	assign(&st.Nlink, x.Nlink)
	assign(&st.Mtim.Sec, x.Mtime.Sec)
	assign(&st.Mtim.Nsec, x.Mtime.Nsec)
	assign(&st.Ctim.Sec, x.Ctime.Sec)
	assign(&st.Ctim.Nsec, x.Ctime.Nsec)
	return st
}

// assign sets a field whose type differs between processors.
func assign[To, From int32 | int64 | uint32 | uint64](field *To, value From) { *field = To(value) }
