package fileflags

import "golang.org/x/sys/unix"

// known ends with the flags that forbid later changes.
var known = []flag{
	{"nodump", unix.UF_NODUMP},
	{"hidden", unix.UF_HIDDEN},
	{"uappnd", unix.UF_APPEND},
	{"uchg", unix.UF_IMMUTABLE},
	{"sappnd", unix.SF_APPEND},
	{"schg", unix.SF_IMMUTABLE},
}

// Get returns the flags of an open file or folder.
func Get(fd int) (uint32, error) {
	var st unix.Stat_t
	err := unix.Fstat(fd, &st)
	return st.Flags, err
}

func set(fd int, bits uint32) error { return unix.Fchflags(fd, int(bits)) }
