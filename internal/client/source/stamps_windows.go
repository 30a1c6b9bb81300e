package source

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/base/winfile"
)

// volume trusts only NTFS. FAT keeps no change time, and the file IDs of ReFS do not fit an entry.
func (h handle) volume() volume {
	v, err := winfile.VolumeOf(h.file)
	if err != nil || v.FileSystem != "NTFS" {
		return volume{changeTime: notKept}
	}
	return volume{changeTime: kept, local: v.IsLocal(), settable: true}
}

// cleanPages cannot make a writer's next write move the times: Windows promises that only once the writer has closed the file.
func (h handle) cleanPages(volume) bool { return !h.mayHaveWriter() }

func (h handle) mayHaveWriter() bool { return winfile.MayHaveWriter(h.file) }
func (handle) dropCache()            {}

func (h handle) volumeName() []byte {
	v, _ := winfile.VolumeOf(h.file) // one that cannot tell is not trusted
	return fmt.Append(nil, v.Serial)
}

// loading goes by the device's name, which is new for each shadow copy, and mostly for a disk that is plugged in again.
func (h handle) loading(uint64) uint64 {
	v, _ := winfile.VolumeOf(h.file) // likewise
	return uint64(pathSum(v.Device))
}

// thisBoot is the time of the start. The kernel moves that when the clock is set, and notes by how much.
func thisBoot() string {
	var clock struct { // SYSTEM_TIMEOFDAY_INFORMATION
		boot, now, zoneBias int64
		_                   [2]uint32
		bootBias, _         int64
	}
	err := windows.NtQuerySystemInformation(windows.SystemTimeOfDayInformation, unsafe.Pointer(&clock), uint32(unsafe.Sizeof(clock)), nil)
	if err != nil {
		return fmt.Sprint("process ", windows.GetCurrentProcessId(), windows.DurationSinceBoot()) // like no other
	}
	return fmt.Sprint(clock.boot - clock.bootBias)
}

// thisSight differs between processes that are shown other metadata.
func thisSight() string { return fmt.Sprint("audit ", winfile.MayAudit()) }
