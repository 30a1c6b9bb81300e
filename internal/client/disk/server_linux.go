package disk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// describeServer identifies the process at the other end of a local connection, and the files and devices that it has open.
// It returns nothing of a process that this user may not inspect.
func describeServer(conn net.Conn) (process string, images []serverImage) {
	folder := serverFolder(conn)
	if folder == "" {
		return "", nil
	}
	const startTimeField = 19 // after the name, which ends in a bracket
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	stat, _ := os.ReadFile(folder + "/stat")
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= startTimeField {
		return "", nil
	}
	open, _ := filepath.Glob(folder + "/fd/*") // the pattern is valid
	for _, link := range open {
		if image, found := imageAt(link); found {
			images = append(images, image)
		}
	}
	return fmt.Sprintf("%s %s %s", boot, folder, fields[startTimeField]), images
}

// serverFolder returns the server's folder in /proc, or "".
func serverFolder(conn net.Conn) (folder string) {
	if socket, ok := conn.(*net.UnixConn); ok {
		raw, _ := socket.SyscallConn()     // it fails only for a nil connection
		_ = raw.Control(func(fd uintptr) { // a closed one has no server
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				folder = fmt.Sprint("/proc/", peer.Pid)
			}
		})
		return folder
	}
	wanted := otherEnd(conn)
	open, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is valid
	for _, link := range open {
		if target, err := os.Readlink(link); err == nil && target == wanted {
			return filepath.Dir(filepath.Dir(link))
		}
	}
	return ""
}

// otherEnd returns the name that /proc gives to the server's end of a local TCP connection, or "".
func otherEnd(conn net.Conn) string {
	const localColumn, remoteColumn, inodeColumn = 1, 2, 9
	hasPort := func(column string, of net.Addr) bool {
		return strings.HasSuffix(column, fmt.Sprintf(":%04X", of.(*net.TCPAddr).Port))
	}
	for _, path := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		table, _ := os.ReadFile(path) // IPv6 may be off
		for line := range strings.Lines(string(table)) {
			row := strings.Fields(line)
			if len(row) > inodeColumn && hasPort(row[localColumn], conn.RemoteAddr()) && hasPort(row[remoteColumn], conn.LocalAddr()) {
				return "socket:[" + row[inodeColumn] + "]"
			}
		}
	}
	return ""
}

// imageAt looks at one of a process's open files.
func imageAt(link string) (image serverImage, found bool) {
	if info, err := os.Stat(link); err != nil || !info.Mode().IsRegular() && info.Mode().Type() != fs.ModeDevice {
		return image, false
	}
	file, err := os.Open(link)
	if err != nil {
		return image, false
	}
	defer file.Close()
	const qcow2Magic, bitmapsFeature = 0x514649fb, 1
	var header struct {
		Magic, Version    uint32
		_                 [16]byte
		Size              int64
		_                 [56]byte
		AutoclearFeatures uint64
	}
	identity := identityOf(file, link)
	if binary.Read(file, binary.BigEndian, &header) != nil || header.Magic != qcow2Magic {
		size, err := file.Seek(0, io.SeekEnd)
		return serverImage{identity: identity, size: size}, err == nil && size > 0
	}
	return serverImage{identity, true, header.Size, header.Version >= 3 && header.AutoclearFeatures&bitmapsFeature != 0}, true
}

// identityOf tells a file from its clones, and lasts through a restart, as device numbers do not. A copy has another inode,
// birth time or generation. A snapshot has another path, or lies on another subvolume or device.
func identityOf(file *os.File, link string) string {
	// Whatever the system does not tell stays zero.
	fd := int(file.Fd())
	var stat unix.Statx_t
	_ = unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_BTIME, &stat)
	path, _ := os.Readlink(link)
	identity := fmt.Sprintf("%d %d.%d %q ", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec, path)
	if stat.Mode&unix.S_IFMT == unix.S_IFBLK {
		return identity + deviceName(stat.Rdev_major, stat.Rdev_minor)
	}
	var volume unix.Statfs_t
	_ = unix.Fstatfs(fd, &volume)
	switch uint32(volume.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, zfsMagic:
	case unix.XFS_SUPER_MAGIC:
		volume.Fsid = unix.Fsid{} // it is the device's number
	default:
		return identity
	}
	generation, _ := unix.IoctlGetInt(fd, getVersionRequest)
	return identity + fmt.Sprint(generation, volume.Fsid, deviceName(stat.Dev_major, stat.Dev_minor))
}

const (
	zfsMagic = 0x2fc12fc1
	// getVersionRequest is the kernel's FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS only in its letter.
	getVersionRequest = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8
)

// deviceName returns the lasting name of a mapped or loop device, and "" for any other.
func deviceName(major, minor uint32) string {
	folder := fmt.Sprintf("/sys/dev/block/%d:%d/", major, minor)
	mapped, _ := os.ReadFile(folder + "dm/uuid")
	backing, _ := os.ReadFile(folder + "loop/backing_file")
	return string(mapped) + string(backing)
}
