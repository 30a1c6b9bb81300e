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

// imageAt looks at one of a process's open files. A copy has another inode and birth time, and a snapshot another path.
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
	var stat unix.Statx_t
	_ = unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) // the path still tells
	path, _ := os.Readlink(link)
	identity := fmt.Sprintf("%d %d.%d %s", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec, path)
	if binary.Read(file, binary.BigEndian, &header) != nil || header.Magic != qcow2Magic {
		size, err := file.Seek(0, io.SeekEnd)
		return serverImage{identity: identity, size: size}, err == nil && size > 0
	}
	return serverImage{identity, true, header.Size, header.Version >= 3 && header.AutoclearFeatures&bitmapsFeature != 0}, true
}
