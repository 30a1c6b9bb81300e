package fileflags

import "golang.org/x/sys/unix"

// known has the kernel's FS_*_FL values, each with chattr's letter. The last two forbid later changes.
var known = []flag{
	{"secdel", 0x1},          // s
	{"undel", 0x2},           // u
	{"compress", 0x4},        // c
	{"sync", 0x8},            // S
	{"nodump", 0x40},         // d
	{"noatime", 0x80},        // A
	{"nocompress", 0x400},    // m
	{"journal-data", 0x4000}, // j
	{"notail", 0x8000},       // t
	{"dirsync", 0x10000},     // D
	{"topdir", 0x20000},      // T
	{"nocow", 0x800000},      // C
	{"dax", 0x2000000},       // x
	{"casefold", 0x40000000}, // F
	{"sappnd", 0x20},         // a
	{"schg", 0x10},           // i
}

// Get returns the flags of an open file or folder.
func Get(fd int) (uint32, error) { return unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS) }

func set(fd int, bits uint32) error {
	return unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(bits))
}
