// Package mount says which mounts hold a path, from the kernel's own table.
package mount

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// OwnType is the kind of FUSE file system that serves backups.
const OwnType = "lockvault"

// Place is where a file system is mounted.
type Place struct {
	// Points is the mount point, listed once for each mount that is stacked there.
	Points []string
	// Root is the folder of the file system that shows there. It is "" for the whole of it.
	Root string
}

// Holding returns the place of the file system that holds a folder, or would once it is made.
func Holding(folder string) (Place, error) {
	realPath, err := deepestExisting(folder)
	if err != nil {
		return Place{}, err
	}
	table, err := mountinfo.GetMounts(nil)
	return holding(table, realPath), err
}

// deepestExisting returns the real path of a folder, or of the nearest one above it that exists.
func deepestExisting(folder string) (string, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return "", err
	}
	for {
		_, _ = os.Stat(folder + "/.") // entering the folder sets off an automount
		realPath, err := filepath.EvalSymlinks(folder)
		if !errors.Is(err, fs.ErrNotExist) || folder == filepath.Dir(folder) {
			return realPath, err
		}
		folder = filepath.Dir(folder)
	}
}

func holding(table []*mountinfo.Info, realPath string) Place {
	place, _ := follow(table, realPath)
	return place
}

// follow goes down a real path from the root as the kernel does, so the order of the table does not matter.
// It also returns the mount that it ends on.
func follow(table []*mountinfo.Info, realPath string) (place Place, current *mountinfo.Info) {
	at := "/"
	for name := range strings.SplitSeq(realPath, "/") {
		at = path.Join(at, name)
		for next := mountedOn(table, current, at); next != nil; next = mountedOn(table, current, at) {
			if next.FSType != "autofs" && !BoundOnItself(next, current) {
				place.Points = append(slices.DeleteFunc(place.Points, func(point string) bool { return point != at }), at)
				place.Root = strings.TrimSuffix(next.Root, "/")
			}
			current = next
		}
	}
	return place, current
}

// mountedOn returns the mount at a point of the mount below. With none below, it is one whose parent the table lacks.
func mountedOn(table []*mountinfo.Info, below *mountinfo.Info, point string) *mountinfo.Info {
	for _, m := range table {
		if m.Mountpoint != point || m == below {
			continue
		}
		if below != nil && m.Parent == below.ID {
			return m
		}
		isParent := func(other *mountinfo.Info) bool { return other != m && other.ID == m.Parent }
		if below == nil && !slices.ContainsFunc(table, isParent) {
			return m
		}
	}
	return nil
}

// BoundOnItself reports whether a mount shows what would be there without it. Systemd's
// ProtectSystem makes /usr and /etc such mounts, and they are no other file system for that.
func BoundOnItself(m, parent *mountinfo.Info) bool {
	return parent != nil && parent != m && m.ID != m.Parent && m.Major == parent.Major && m.Minor == parent.Minor &&
		m.Root == path.Join(parent.Root, strings.TrimPrefix(m.Mountpoint, parent.Mountpoint))
}
