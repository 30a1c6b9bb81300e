package ext4

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// copiesOfSuperblock returns, oldest first, the clean superblocks of a session that udev has seen on a device in this boot.
// The package's rule appends one to the device's file when the device appears, and whenever a program has written to it.
func (d device) copiesOfSuperblock(volume [16]byte, count uint16) (copies []superblock) {
	folder := cmp.Or(os.Getenv("LOCKVAULT_SUPERBLOCKS"), "/run/lockvault-superblocks")
	all, _ := os.ReadFile(filepath.Join(folder, d.name())) // without it there are none
	for raw := range slices.Chunk(all, superblockBytes) {
		block, err := parseSuperblock(raw)
		if err == nil && block.clean && block.Volume == volume && block.Count == count {
			copies = append(copies, block)
		}
	}
	return copies
}

// wasMountedAsLeft reports whether no tool wrote the superblock between the end of a noted session and the present mount.
// The fsck of a boot may write it too, so only the first copy must be exact. Later ones may differ as that fsck makes them.
func (d device) wasMountedAsLeft(left note) bool {
	copies := d.copiesOfSuperblock(left.Volume, left.Count)
	if len(copies) == 0 {
		return false
	}
	first := copies[0]
	if first.writtenAt != left.writtenAt || left.sum != 0 && first.sum != left.sum {
		return false
	}
	edited := slices.ContainsFunc(copies, func(later superblock) bool { return later.steadySum != first.steadySum })
	return !edited && d.wasMountedWith(first.writtenKiB)
}

// bootCheckKiB allows for the fsck at each boot, which writes a few KiB even to a clean volume.
const bootCheckKiB = 16

// wasMountedWith reports whether the superblock had this count of written KiB when the kernel loaded it.
// The kernel shows only its sum with what has been written since, and that may grow between two looks.
func (d device) wasMountedWith(writtenKiB uint64) bool {
	var looks [3]uint64
	for i, name := range []string{"session", "lifetime", "session"} {
		text, _ := os.ReadFile("/sys/fs/ext4/" + d.name() + "/" + name + "_write_kbytes") // what is missing does not parse
		if _, err := fmt.Sscan(string(text), &looks[i]); err != nil {
			return false
		}
	}
	return writtenKiB+looks[0] <= looks[1] && looks[1] <= writtenKiB+bootCheckKiB+looks[2]
}
