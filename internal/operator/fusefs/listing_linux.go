package fusefs

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

type (
	// nextEntry returns a folder's next entry, or nil after the last.
	nextEntry  func() (*fuse.DirEntry, syscall.Errno)
	lookupFunc func(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno)
)

// listing is an open folder. go-fuse makes one call on it at a time.
type listing struct {
	folder *fs.Inode
	start  func() nextEntry // begins at the first entry
	lookup lookupFunc       // is given only names that were listed

	next   nextEntry
	offset uint64 // entries returned, with . and ..
}

// listed returns an open folder with a fixed list of entries.
func listed(folder *fs.Inode, entries []fuse.DirEntry, lookup lookupFunc) *listing {
	return &listing{folder: folder, lookup: lookup, start: func() nextEntry {
		rest := entries
		return func() (*fuse.DirEntry, syscall.Errno) {
			if len(rest) == 0 {
				return nil, fs.OK
			}
			first := rest[0]
			rest = rest[1:]
			return &first, fs.OK
		}
	}}
}

func dirEntry(name string, of fs.StableAttr) fuse.DirEntry {
	return fuse.DirEntry{Name: name, Mode: of.Mode, Ino: of.Ino}
}

func (l *listing) Readdirent(context.Context) (entry *fuse.DirEntry, errno syscall.Errno) {
	switch l.offset {
	case 0:
		l.next = l.start()
		entry = new(dirEntry(".", l.folder.StableAttr()))
	case 1:
		_, parent := l.folder.Parent()
		if parent == nil {
			parent = l.folder
		}
		entry = new(dirEntry("..", parent.StableAttr()))
	default:
		entry, errno = l.next()
	}
	if entry != nil {
		l.offset++
		entry.Off = l.offset
	}
	return entry, errno
}

func (l *listing) Seekdir(ctx context.Context, offset uint64) syscall.Errno {
	if offset < l.offset {
		l.offset = 0
	}
	for l.offset < offset {
		if entry, errno := l.Readdirent(ctx); entry == nil {
			return errno
		}
	}
	return fs.OK
}

func (l *listing) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return l.lookup(ctx, name, out)
}

// cacheEntry lets the kernel keep a name and its attributes for so long.
func cacheEntry(out *fuse.EntryOut, timeout time.Duration) {
	out.SetEntryTimeout(timeout)
	out.SetAttrTimeout(timeout)
}
