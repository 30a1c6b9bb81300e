package source

import (
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// The kernel's XFS_IOC_FSGEOMETRY_V1, the size of its answer, and where that has the UUID.
const xfsGeometryRequest, xfsGeometryBytes, xfsUUIDAt = 0x80705864, 112, 64

// volumeID tells the volume that holds h from all others, in a way that lasts through a restart. m is its mount.
// Device numbers and names do not last, so they serve only where a volume has nothing better.
func (h handle) volumeID(m *mountinfo.Info) (id string, namesDevice bool) {
	var fs unix.Statfs_t
	if unix.Fstatfs(int(h), &fs) != nil {
		return "", false
	}
	if id := h.diskID(); id != "" {
		return id, false
	}
	if isVolatile(m) {
		return fmt.Sprintf("memory %x %d:%d %s", fs.Fsid.Val, m.Major, m.Minor, thisBoot()), false
	}
	uuid := h.uuid()
	if !isOnDevice(m) {
		return fmt.Sprintf("%s %s %x", m.FSType, m.Source, uuid), false
	}
	if uuid != [uuidBytes]byte{} {
		return fmt.Sprintf("%s %x", m.FSType, uuid), false
	}
	if name := linkTo(m.Source, "/dev/disk/by-uuid"); name != "" { // udev has read it from the disk
		return m.FSType + " " + name, false
	}
	return m.FSType + " " + m.Source, true
}

// diskID is volumeID for the file systems that tell what is on their disks, and "" for the others.
func (h handle) diskID() string {
	var fs unix.Statfs_t
	_ = unix.Fstatfs(int(h), &fs) // one that cannot tell is none of these
	switch uint32(fs.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsMagic: // these derive the ID from what is on the disk
		return fmt.Sprintf("fsid %x", fs.Fsid.Val)
	case unix.XFS_SUPER_MAGIC:
		var geometry [xfsGeometryBytes]byte
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(h), xfsGeometryRequest, uintptr(unsafe.Pointer(&geometry)))
		if errno == 0 {
			return fmt.Sprintf("xfs %x", geometry[xfsUUIDAt:][:16])
		}
	}
	return ""
}

// linkTo returns the name of the link in a folder that leads to a device, or "".
func linkTo(device, folder string) string {
	wanted, err := os.Stat(device)
	if err != nil {
		return ""
	}
	links, _ := os.ReadDir(folder) // a container has none
	for _, link := range links {
		if found, err := os.Stat(filepath.Join(folder, link.Name())); err == nil && os.SameFile(found, wanted) {
			return link.Name()
		}
	}
	return ""
}
