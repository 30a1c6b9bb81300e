package source

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A sandbox hides a folder under a mount that has nothing of its own, and binds what is needed into that, at any depth.

// IgnoreCache names the client's own cache, before the walk. What the client writes into a mask does not make that real.
func (d *Disk) IgnoreCache(folder string) { d.cache = folder }

// isMasked reports whether a named folder counts as a mask. It has its own say, since the rest of its mount may be closed.
func (d *Disk) isMasked(realDir string) bool {
	return d.inHollowMount(realDir) && (d.mounts[realDir] != nil || d.isHollow(realDir, true))
}

// inHollowMount reports whether a named folder is the top of such a mount, or a folder in one that is in memory.
func (d *Disk) inHollowMount(realDir string) bool {
	point := d.mounts.holding(realDir)
	m := d.mounts[point]
	if m == nil {
		return false
	}
	inMemory := m.FSType == "tmpfs" || m.FSType == "ramfs"
	if point != realDir && (!inMemory || !d.mountWays[point]) {
		return false
	}
	hollow, known := d.hollows.Load(point)
	if !known {
		hollow = d.isHollow(point, inMemory)
		d.hollows.Store(point, hollow)
	}
	return hollow.(bool)
}

// isFolderOfMask reports whether a path of the tree has the mark of a mount, though it is none.
func (d *Disk) isFolderOfMask(path string) bool {
	p := d.places[path]
	return p != nil && p.named && d.mounts[p.realPath] == nil && d.inHollowMount(p.realPath)
}

// isHollow reports whether a folder holds only the ways to mounts. In memory, only a regular file counts against that.
func (d *Disk) isHollow(realDir string, inMemory bool) bool {
	folder, err := os.Open(cmp.Or(realDir, "/"))
	if err != nil {
		return errors.Is(err, fs.ErrPermission)
	}
	defer folder.Close()
	for err == nil {
		var names []string
		names, err = folder.Readdirnames(namesAtOnce)
		for _, name := range names {
			if path := realDir + "/" + name; !tree.OfRestore(name) && d.mounts[path] == nil && !d.isFiller(path, inMemory) {
				return false
			}
		}
	}
	return errors.Is(err, io.EOF)
}

func (d *Disk) isFiller(realPath string, inMemory bool) bool {
	if !inMemory {
		return d.mountWays[realPath] && d.isHollow(realPath, false)
	}
	info, err := os.Lstat(realPath)
	return err == nil && !info.Mode().IsRegular() && (!info.IsDir() || d.isCache(info) || d.isHollow(realPath, true))
}

// isCache looks the cache up each time, since the client may make it during the walk.
func (d *Disk) isCache(folder fs.FileInfo) bool {
	cache, err := os.Stat(d.cache)
	return err == nil && os.SameFile(cache, folder)
}
