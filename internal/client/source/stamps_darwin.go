package source

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func (h handle) volume() volume {
	var fs unix.Statfs_t
	_ = unix.Fstatfs(int(h), &fs) // one that cannot tell is none of these
	switch unix.ByteSliceToString(fs.Fstypename[:]) {
	case "apfs", "hfs":
		return volume{changeTime: kept, local: true}
	case "nfs", "smbfs":
		return volume{changeTime: kept}
	case "msdos", "exfat":
		return volume{changeTime: notKept}
	}
	return volume{}
}

func (h handle) volumeName() []byte {
	var fs unix.Statfs_t
	_ = unix.Fstatfs(int(h), &fs) // it may be left blank
	return fmt.Append(nil, fs.Fsid.Val)
}

func (handle) cleanPages(volume) bool { return true }
func (handle) dropCache()             {}
func (handle) mayHaveWriter() bool    { return true }
func (handle) loading(uint64) uint64  { return 0 }
func thisSight() string               { return "" }

func thisBoot() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid") // every release that Go runs on has it
	return id
}
