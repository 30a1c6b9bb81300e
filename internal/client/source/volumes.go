package source

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup records where its top and each of its mounts lay: on which volume, and at which path inside that volume.
// Both last through a restart, and are the same in every container and wherever the volume is mounted.
// A restore compares them with what it finds. See api.Volumes.

// These stand for the entry's path in the digests of api.Volumes.Above and api.Volumes.System, and of api.Mount.Volume.
// No entry can have such a path.
const forAbove, forSystem, forMount = "..", "/", "."

// location is where a file or folder lies. The zero value is for one that could not be opened.
type location struct {
	mount  *mountinfo.Info
	volume string // see volumeID
	path   string // inside the volume
	device uint64
	// namesDevice says that volume is only the name of a device, which the next disk in that socket has too.
	namesDevice bool
}

// locate opens the file or folder at a real path.
func (ms mounts) locate(realPath string, folder bool) location {
	if len(ms) == 0 {
		return location{}
	}
	h, err := openNamed(cmp.Or(realPath, "/"), folder)
	if err != nil {
		return location{}
	}
	defer h.Close()
	if m := ms[ms.holding(realPath)]; m != nil && m.FSType == "autofs" { // opening it has had it mounted
		ms = readMounts()
	}
	var found Node
	point := ms.holding(realPath)
	m := cmp.Or(ms[point], new(mountinfo.Info)) // in a chroot, the table lacks the mount that holds "/"
	if h.Stat(&found) != nil {
		return location{}
	}
	volume, namesDevice := h.volumeID(m)
	return location{m, volume, path.Join("/", m.Root, realPath[len(point):]), found.Device, namesDevice}
}

// isOnDevice reports whether a mount's source is the name of a device.
func isOnDevice(m *mountinfo.Info) bool { return strings.HasPrefix(m.Source, "/dev/") }

// digest is what a rollback goes by. It is 0, which matches nothing, unless the volume can be told from others.
func (l location) digest(entry string) uint64 {
	if l.namesDevice {
		return 0
	}
	return l.sum(entry)
}

// sum is 0 for an unknown location.
func (l location) sum(entry string) uint64 {
	if l.volume == "" {
		return 0
	}
	sum := sha256.Sum256(fmt.Append(nil, l.volume, "\x00", l.path, "\x00", entry))
	return binary.BigEndian.Uint64(sum[:])
}

// ofMount returns the location of the top of the mount that holds l.
func (l location) ofMount() location {
	if l.mount != nil {
		l.path = path.Join("/", l.mount.Root)
	}
	return l
}

// isVolatile reports whether a mount is empty after any restart.
func isVolatile(m *mountinfo.Info) bool {
	return slices.Contains([]string{"tmpfs", "ramfs", "devtmpfs", "hugetlbfs", "mqueue"}, m.FSType)
}

// isSystemScratch reports whether a mount is one of those in memory that a system makes for itself.
// A snapshot may lack them, or no backup of a snapshot of "/" would be complete.
func isSystemScratch(m *mountinfo.Info) bool {
	if m.FSType == "devtmpfs" {
		return true
	}
	return isVolatile(m) && slices.Contains([]string{"/dev", "/run", "/tmp"}, m.Mountpoint)
}

// AtMount reports whether a node is to be marked with tree.MountPoint: it is a mount point, or it is the top
// or a named path's folder and lies on another mount than the folder above it. The mount at "/" does not count.
func (r *Review) AtMount(n *Node) bool {
	d := r.disk
	if n.Kind != tree.Dir {
		return n.Kind != 0 && n.mounted
	}
	p := d.places[n.Path]
	if p == nil || n.mount != 0 {
		return n.mount != 0
	}
	if n.Path == "" {
		return d.mounts.holding(p.realPath) != ""
	}
	above, _ := tree.Split(n.Path)
	return d.mounts.holding(p.realPath) != d.mounts.holding(d.places[above].realPath)
}

// locate returns where a node lies, unless a mount has come or gone there since it was listed.
// For one in a snapshot, that is where the live one lies.
func (d *Disk) locate(n *Node) location {
	if n.Kind != tree.Dir && n.Kind != tree.File {
		return location{} // a device is never opened
	}
	found := d.machineMounts.locate(d.realPath(n.Path), n.Kind == tree.Dir)
	if found.device != n.Device && d.snapshot == nil {
		return location{}
	}
	return found
}

func (r *Review) noteMarked(n *Node) {
	if n.Path != "" && r.AtMount(n) {
		r.marked = append(r.marked, r.disk.locate(n).digest(n.Path))
	}
}

// lastingMount returns api.Mount.Volume for the mount that holds a node.
func (d *Disk) lastingMount(n *Node) uint64 {
	found := d.locate(n)
	if found.mount == nil || isVolatile(found.mount) {
		return 0
	}
	return found.ofMount().sum(forMount)
}

// topVolumes returns a record without the mounts under the top.
func (d *Disk) topVolumes() *api.Volumes {
	top := d.places[""]
	found := d.mounts.locate(top.realPath, true)
	record := &api.Volumes{Top: found.digest(""), System: d.mounts.locate("", true).digest(forSystem)}
	if d.mounts[top.realPath] == nil {
		record.Above = found.ofMount().digest(forAbove)
	}
	return record
}

// Matcher compares a destination with what a backup saw.
type Matcher struct {
	record  *api.Volumes
	mounts  mounts
	dest    string // its real path
	inPlace bool
}

// NewMatcher takes the folder that stands for the backup's top.
func NewMatcher(manifest *api.Manifest, dest string) *Matcher {
	m := &Matcher{record: manifest.GetCoverage().GetVolumes(), mounts: readMounts(), dest: realPathOf(dest)}
	sameSystem := m.record == nil || same(m.record.GetSystem(), m.mounts.locate("", true).digest(forSystem))
	samePath := realPathOf(manifest.TopFolder()+"/") == m.dest
	m.inPlace = sameSystem && samePath || same(m.record.GetTop(), m.mounts.locate(m.dest, true).digest(""))
	return m
}

// MadeHere reports whether a backup was made on this very system.
func MadeHere(manifest *api.Manifest) bool {
	return same(manifest.GetCoverage().GetVolumes().GetSystem(), readMounts().locate("", true).digest(forSystem))
}

func same(recorded, found uint64) bool { return recorded != 0 && recorded == found }

// realPathOf returns an absolute path like Disk.top, without symlinks if it exists.
func realPathOf(osPath string) string {
	absolute, _ := absolutePath(osPath)            // the restore meets that error too
	if absolute == filepath.VolumeName(absolute) { // the root, or the top of a drive
		absolute += string(os.PathSeparator)
	}
	if resolved, err := filepath.EvalSymlinks(absolute); err == nil {
		absolute = resolved
	}
	return strings.TrimSuffix(filepath.ToSlash(absolute), "/")
}

// InPlace reports whether the destination is the folder that was backed up, or has its path on the same system.
// Where the backup recorded no system, any may be the same.
func (m *Matcher) InPlace() bool { return m.inPlace }

// PathFromTop returns the way from the folder that was backed up down to the destination, if that lies in it on the same
// volume. It does not depend on where either is mounted. Volumes that are on no disk may share one name, so they never count.
func (m *Matcher) PathFromTop() (rest string, under bool) {
	found := m.mounts.locate(m.dest, true)
	if found.mount == nil || !isOnDevice(found.mount) && found.mount.FSType != "zfs" {
		return "", false
	}
	for ; !same(m.record.GetTop(), found.digest("")); found.path = path.Dir(found.path) {
		if len(found.path) <= 1 {
			return "", false
		}
		rest = path.Join(path.Base(found.path), rest)
	}
	return rest, true
}

// Knows reports whether the backup recorded the volume of an entry that its tree marks.
func (m *Matcher) Knows(path string) bool {
	return m.record != nil && (path == "" || len(m.record.Mounts) > 0)
}

// Matches reports whether the destination has, at the path of a marked entry, what the backup saw there.
// If the top lay deeper in its mount, any folder of that mount will do.
func (m *Matcher) Matches(e *tree.Entry) bool {
	if e.Kind != tree.Dir && e.Kind != tree.File {
		return false
	}
	found := m.mounts.locate(strings.TrimSuffix(m.dest+"/"+e.Path, "/"), e.Kind == tree.Dir)
	digest := found.digest(e.Path)
	if e.Path != "" {
		return digest != 0 && slices.Contains(m.record.Mounts, digest)
	}
	for len(found.path) > 1 {
		found.path = path.Dir(found.path)
		if same(m.record.Above, found.digest(forAbove)) {
			return true
		}
	}
	return same(m.record.Top, digest)
}

// VolumesUnder returns the paths, from a folder, of the mounts under it that are not in memory.
func VolumesUnder(folder string) (paths []string) {
	prefix := realPathOf(folder) + "/"
	for point, m := range readMounts() {
		if below, under := strings.CutPrefix(point, prefix); under && !isVolatile(m) {
			paths = append(paths, below)
		}
	}
	slices.Sort(paths)
	return paths
}
