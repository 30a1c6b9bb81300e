package source

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/lockvault/lockvault/internal/base/mount"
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

// isOwnMount reports whether a mount, which may be nil, is one of "lockvault mount" or a bind mount of one. A backup that walked
// into it would give its source a copy of other sources' files, which their erasure does not reach.
func isOwnMount(m *mountinfo.Info) bool { return m != nil && m.FSType == "fuse."+mount.OwnType }

// showsBackups reports whether a mount, which may be nil, is one of Lockvault's own or an overlay over one.
func (ms mounts) showsBackups(m *mountinfo.Info) bool {
	if m == nil || m.FSType != "overlay" {
		return isOwnMount(m)
	}
	for option := range strings.SplitSeq(m.VFSOptions, ",") {
		name, layers, _ := strings.Cut(option, "=")
		for layer := range strings.SplitSeq(strings.ReplaceAll(layers, `\040`, " "), ":") {
			if strings.HasPrefix(name, "lowerdir") && path.IsAbs(layer) && servesLayer(ms[ms.holding(path.Clean(layer))], m, layer) {
				return true
			}
		}
	}
	return false
}

// inBackup matches a path from a mount of backups into one of them.
var inBackup = regexp.MustCompile(`^/[^/]+/([0-9a-f]{32}|latest)(/|$)`)

// servesLayer reports whether a mount is one of backups, and already had a layer's path when the overlay was made.
func servesLayer(holder, overlay *mountinfo.Info, layer string) bool {
	if !isOwnMount(holder) {
		return false
	}
	table := mountTable()
	place := func(m *mountinfo.Info) int {
		return slices.IndexFunc(table, func(other *mountinfo.Info) bool { return other.ID == m.ID })
	}
	// The table is by age, except in a namespace that has copied it.
	return inBackup.MatchString(strings.TrimPrefix(path.Clean(layer), holder.Mountpoint)) || place(holder) < place(overlay)
}

// boundLate reports whether a file was bound from a mount of backups after the backup began.
// It asks once for each device, since every file of an overlay may have another than its folder.
func (d *Disk) boundLate(n *Node) bool {
	own, known := d.ownDevices.Load(n.Device)
	if !known {
		own = isOwnMount(d.readMounts()[d.realPath(n.Path)])
		d.ownDevices.Store(n.Device, own)
	}
	return own.(bool)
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

// visibleMounts leaves out the mounts that others hide, and those that are bound on themselves.
func visibleMounts(all []*mountinfo.Info) mounts { return topMounts(all, mount.BoundOnItself) }

// everyMount leaves out only the mounts that others hide.
func everyMount(all []*mountinfo.Info) mounts {
	return topMounts(all, func(_, _ *mountinfo.Info) bool { return false })
}

// topMounts returns the top mount at each point that can be reached, passing over those to ignore.
// A mount's parent is the one that it lies on. The table's order says nothing, since a mount can be moved.
func topMounts(all []*mountinfo.Info, ignore func(m, parent *mountinfo.Info) bool) mounts {
	type spot struct {
		parent int
		point  string
	}
	byID, taken := map[int]*mountinfo.Info{}, map[spot]bool{}
	for _, m := range all {
		byID[m.ID], taken[spot{m.Parent, m.Mountpoint}] = m, m.ID != m.Parent
	}
	// depth counts the mounts that one lies on. It is -1 if a mount on a folder above hides it, or any of those.
	depth := func(m *mountinfo.Info) (count int) {
		for ; m != nil && m.ID != m.Parent && count <= len(all); m = byID[m.Parent] {
			for above := path.Dir(m.Mountpoint); len(above) > 1; above = path.Dir(above) {
				if taken[spot{m.Parent, above}] {
					return -1
				}
			}
			count++
		}
		return count
	}
	top, depths := mounts{}, map[string]int{}
	for _, m := range all {
		point, deep := strings.TrimSuffix(m.Mountpoint, "/"), depth(m)
		if deep >= depths[point] && !ignore(m, byID[m.Parent]) {
			top[point], depths[point] = m, deep
		}
	}
	return top
}

// holding returns the point of the deepest mount at or above a real path. That of "/" is "".
func (ms mounts) holding(realPath string) string {
	for realPath != "" && ms[realPath] == nil {
		realPath, _ = tree.Split(realPath)
	}
	return realPath
}

// mountIdentity tells one mount from another at the same point, without touching it. See also volumeID.
func mountIdentity(m *mountinfo.Info) uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, m.FSType, "\x00", m.Source, "\x00", m.Root))
}

// unmounted reports whether the mount that held a path when the backup began has gone since.
func (d *Disk) unmounted(path string) bool {
	point := d.mounts.holding(d.realPath(path))
	if point == "" || d.mounts[point].FSType == "autofs" { // another is meant to take its place
		return false
	}
	now := d.readMounts()[point]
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
