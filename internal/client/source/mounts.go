package source

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

var errUnmounted = errors.New("its file system was unmounted during the backup")

// mounts holds the visible mounts by their real paths. It comes from the kernel's
// own table, so a mount that hangs or refuses is known without touching it.
type mounts map[string]*mountinfo.Info

func readMounts() mounts { return visibleMounts(mountTable()) }

func mountTable() []*mountinfo.Info {
	all, _ := mountinfo.GetMounts(nil) // without a table, mounts are known only by their devices
	return all
}

// lastMounts is like visibleMounts, but leaves out only those under another at the same point.
func lastMounts(all []*mountinfo.Info) mounts {
	last := mounts{}
	for _, m := range all {
		last[strings.TrimSuffix(m.Mountpoint, "/")] = m
	}
	return last
}

// has reports whether a mount is among these, at whatever path.
func (ms mounts) has(m *mountinfo.Info) bool {
	for _, other := range ms {
		if other.ID == m.ID && mountIdentity(other) == mountIdentity(m) {
			return true
		}
	}
	return false
}

func visibleMounts(all []*mountinfo.Info) mounts {
	type spot struct {
		parent int
		point  string
	}
	byID, taken := map[int]*mountinfo.Info{}, map[spot]bool{}
	for _, m := range all {
		byID[m.ID], taken[spot{m.Parent, m.Mountpoint}] = m, m.ID != m.Parent
	}
	// A mount is hidden by a later one on a folder above it.
	hidden := func(m *mountinfo.Info) bool {
		for ; m != nil && m.ID != m.Parent; m = byID[m.Parent] {
			for above := path.Dir(m.Mountpoint); len(above) > 1; above = path.Dir(above) {
				if taken[spot{m.Parent, above}] {
					return true
				}
			}
		}
		return false
	}
	visible := mounts{}
	for _, m := range all {
		if !hidden(m) && !boundOnItself(m, byID[m.Parent]) {
			visible[strings.TrimSuffix(m.Mountpoint, "/")] = m
		}
	}
	return visible
}

// boundOnItself reports whether a mount shows what would be there without it. Systemd's
// ProtectSystem makes /usr and /etc such mounts, and they are no other file system for that.
func boundOnItself(m, parent *mountinfo.Info) bool {
	return parent != nil && parent != m && m.ID != m.Parent && m.Major == parent.Major && m.Minor == parent.Minor &&
		m.Root == path.Join(parent.Root, strings.TrimPrefix(m.Mountpoint, parent.Mountpoint))
}

// holding returns the point of the deepest mount at or above a real path. That of "/" is "".
func (ms mounts) holding(realPath string) string {
	for realPath != "" && ms[realPath] == nil {
		realPath, _ = tree.Split(realPath)
	}
	return realPath
}

// mountIdentity tells one file system from another at the same point.
func mountIdentity(m *mountinfo.Info) uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, m.FSType, "\x00", m.Source, "\x00", m.Root))
}

// unmounted reports whether the mount that held a path when the backup began has gone since.
func (d *Disk) unmounted(path string) bool {
	point := d.mounts.holding(d.realPath(path))
	if point == "" || d.mounts[point].FSType == "autofs" { // another is meant to take its place
		return false
	}
	now := readMounts()[point]
	return now == nil || mountIdentity(now) != mountIdentity(d.mounts[point])
}

// realPath returns where a path of the tree is, without the symlinks on the way to the named paths.
func (d *Disk) realPath(path string) string {
	above := path
	for d.places[above] == nil {
		above, _ = tree.Split(above)
	}
	if below := strings.TrimPrefix(path[len(above):], "/"); below != "" {
		return d.places[above].realPath + "/" + below
	}
	return d.places[above].realPath
}
