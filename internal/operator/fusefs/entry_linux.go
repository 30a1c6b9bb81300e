package fusefs

import (
	"context"
	"io"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// This file has the nodes inside a backup. Each of their answers needs the lease.

const (
	// blockBytes is the size of read that programs are advised to make. Each costs a trip through the kernel.
	blockBytes = 256 << 10
	// sectorBytes is the unit of stat's count of blocks.
	sectorBytes = 512
)

var fileTypes = map[client.EntryKind]uint32{
	client.File: syscall.S_IFREG, client.Dir: syscall.S_IFDIR, client.Symlink: syscall.S_IFLNK,
	client.FIFO: syscall.S_IFIFO, client.CharDevice: syscall.S_IFCHR, client.BlockDevice: syscall.S_IFBLK,
}

func describeFileSystem(out *fuse.StatfsOut) {
	*out = fuse.StatfsOut{Bsize: blockBytes, Frsize: sectorBytes, NameLen: tree.MaxNameBytes}
}

// opened is a backup that has been entered.
type opened struct {
	*mount
	files *client.BackupFS
}

// identity is the same for all names of a file with hard links.
func (o opened) identity(e *client.Entry) (fs.StableAttr, error) {
	key := struct {
		files *client.BackupFS // and not its ID, which a reinstated backup shares with its stale nodes
		path  string
		link  tree.LinkKey
	}{files: o.files}
	link, linked, err := o.files.LinkKey(e)
	if linked {
		key.link = link
	} else {
		key.path = e.Path
	}
	return identify(o.mount, fileTypes[e.Kind], key), err
}

// folder is a folder of a backup.
type folder struct {
	opened
	inode *fs.Inode
	path  string
}

func (f folder) lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	e, err := f.files.Lookup(tree.Join(f.path, name))
	if err != nil {
		return nil, f.errno(err)
	}
	identity, err := f.identity(e)
	if err != nil {
		return nil, f.errno(err)
	}
	node := &entryNode{opened: f.opened, entry: e}
	node.describe(&out.Attr)
	cacheEntry(out, f.files.CacheableFor())
	return f.inode.NewInode(ctx, node, identity), fs.OK
}

func (f folder) open() (fs.FileHandle, uint32, syscall.Errno) {
	e, err := f.files.Lookup(f.path)
	if err != nil {
		return nil, 0, f.errno(err)
	}
	return &listing{folder: f.inode, lookup: f.lookup, start: func() nextEntry {
		dir := f.files.OpenEntry(e)
		return func() (*fuse.DirEntry, syscall.Errno) { return f.next(dir) }
	}}, 0, fs.OK
}

func (f folder) next(dir *client.BackupFile) (*fuse.DirEntry, syscall.Errno) {
	one, err := dir.ReadDir(1)
	if err == io.EOF { //nolint:errorlint // a wrapped EOF would be a connection's
		return nil, fs.OK
	}
	if err != nil {
		return nil, f.errno(err)
	}
	info, _ := one[0].Info() // it is at hand
	identity, err := f.identity(info.Sys().(*client.Entry))
	if err != nil {
		return nil, f.errno(err)
	}
	return new(dirEntry(info.Name(), identity)), fs.OK
}

// entryNode is anything below a backup's top.
type entryNode struct {
	fs.Inode
	opened
	entry *client.Entry
}

func (n *entryNode) folder() folder { return folder{n.opened, &n.Inode, n.entry.Path} }

func (n *entryNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.folder().lookup(ctx, name, out)
}

func (n *entryNode) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return n.folder().open()
}

func (n *entryNode) describe(out *fuse.Attr) {
	e := n.entry
	*out = fuse.Attr{
		Mode: fileTypes[e.Kind] | e.Mode, Owner: fuse.Owner{Uid: e.UID, Gid: e.GID}, Nlink: 1,
		Size: uint64(e.Size) + uint64(len(e.Target)), Rdev: uint32(unix.Mkdev(e.Major, e.Minor)),
		Blksize: blockBytes, Blocks: uint64(storedBytes(e)+sectorBytes-1) / sectorBytes,
	}
	if e.Implied {
		out.Owner = n.owner
	}
	if e.Linked {
		out.Nlink = 2 // a backup does not count the names, and tar and cp look for links only above 1
	}
	out.SetTimes(&e.ModTime, &e.ModTime, &e.ChangeTime)
}

// storedBytes leaves out a file's holes, where its entry lists them. A long file's does not.
func storedBytes(e *client.Entry) int64 {
	stored := e.Size
	for i := range e.Content.Extents {
		if extent := &e.Content.Extents[i]; extent.IsHole() {
			stored -= extent.Length
		}
	}
	return stored
}

func (n *entryNode) check() syscall.Errno { return n.errno(n.files.Check()) }

func (n *entryNode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	if errno := n.check(); errno != fs.OK {
		return errno
	}
	n.describe(&out.Attr)
	out.SetTimeout(n.files.CacheableFor())
	return fs.OK
}

// Access lets the mount's owner read everything, as the credential may. The kernel keeps all others out.
func (n *entryNode) Access(_ context.Context, mask uint32) syscall.Errno {
	if mask&unix.X_OK != 0 && n.entry.Kind != client.Dir && n.entry.Mode&0o111 == 0 {
		return syscall.EACCES
	}
	return n.check()
}

func (n *entryNode) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	describeFileSystem(out)
	return fs.OK
}

func (n *entryNode) Readlink(context.Context) ([]byte, syscall.Errno) {
	return []byte(n.entry.Target), n.check()
}

func (n *entryNode) Getxattr(_ context.Context, name string, into []byte) (uint32, syscall.Errno) {
	if errno := n.check(); errno != fs.OK {
		return 0, errno
	}
	for _, x := range n.entry.Xattrs {
		if x.Name == name {
			return fitInto(into, x.Value)
		}
	}
	return 0, syscall.ENODATA
}

func (n *entryNode) Listxattr(_ context.Context, into []byte) (uint32, syscall.Errno) {
	if errno := n.check(); errno != fs.OK {
		return 0, errno
	}
	var names []byte
	for _, x := range n.entry.Xattrs {
		if !x.IsReserved() {
			names = append(append(names, x.Name...), 0)
		}
	}
	return fitInto(into, string(names))
}

func fitInto(into []byte, value string) (uint32, syscall.Errno) {
	if copy(into, value) < len(value) {
		return uint32(len(value)), syscall.ERANGE
	}
	return uint32(len(value)), fs.OK
}

func (n *entryNode) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH, n.check()
}

func (n *entryNode) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	length, err := n.files.OpenEntry(n.entry).ReadAt(into, offset)
	if err != nil && err != io.EOF { //nolint:errorlint // a wrapped EOF would be a connection's
		return nil, n.errno(err)
	}
	n.files.CacheableFor() // which keeps the lease until pageDropper has done its work
	return fuse.ReadResultData(into[:length]), fs.OK
}

// Lseek finds the next hole or data. The kernel deals with other seeks.
func (n *entryNode) Lseek(_ context.Context, _ fs.FileHandle, offset uint64, whence uint32) (uint64, syscall.Errno) {
	if offset >= uint64(n.entry.Size) {
		return 0, syscall.ENXIO
	}
	for file := n.files.OpenEntry(n.entry); offset < uint64(n.entry.Size); {
		length, hole, err := file.Stretch(int64(offset))
		if err != nil || hole == (whence == unix.SEEK_HOLE) {
			return offset, n.errno(err)
		}
		offset += uint64(length)
	}
	if whence == unix.SEEK_HOLE {
		return offset, fs.OK
	}
	return 0, syscall.ENXIO
}
