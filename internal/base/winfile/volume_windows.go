package winfile

import (
	"encoding/binary"
	"errors"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Volume describes the one that holds a file.
type Volume struct {
	FileSystem    string
	Serial, Flags uint32
	// Device is the kernel's name for it, such as HarddiskVolume3. Every share has "Mup".
	Device string
}

// VolumeOf takes any open file or folder.
func VolumeOf(file *os.File) (v Volume, err error) {
	var name [windows.MAX_PATH + 1]uint16
	if err := windows.GetVolumeInformationByHandle(handleOf(file), nil, 0, &v.Serial, nil, &v.Flags, &name[0], uint32(len(name))); err != nil {
		return v, err
	}
	path, err := finalPath(file, volumeAsDevice)
	v.FileSystem = windows.UTF16ToString(name[:])
	v.Device, _, _ = strings.Cut(strings.TrimPrefix(path, `\Device\`), `\`)
	return v, err
}

// IsLocal reports whether it is on one of this machine's disks, or is a shadow copy of one.
func (v Volume) IsLocal() bool { return strings.HasPrefix(v.Device, "HarddiskVolume") }

// The control codes FSCTL_QUERY_USN_JOURNAL and FSCTL_READ_FILE_USN_DATA.
const queryJournal, readFileUSN = 0x900F4, 0x900EB

// Journal is the state of a volume's change journal. It gets a new ID whenever a change may have gone unrecorded.
type Journal struct{ ID, Next uint64 }

// Journal needs an administrator, and fails if the volume keeps none.
func (v Volume) Journal() (Journal, error) {
	name, err := windows.UTF16PtrFromString(DevicePrefix + v.Device)
	if err != nil {
		return Journal{}, err
	}
	device, err := windows.CreateFile(name, windows.GENERIC_READ, shareAll, nil, windows.OPEN_EXISTING, 0, 0)
	if err != nil {
		return Journal{}, err
	}
	var data struct{ id, first, next, lowestValid, most, maxBytes, growth uint64 } // USN_JOURNAL_DATA_V0
	err = windows.DeviceIoControl(device, queryJournal, nil, 0, (*byte)(unsafe.Pointer(&data)), uint32(unsafe.Sizeof(data)), new(uint32), nil)
	return Journal{data.id, data.next}, errors.Join(err, windows.CloseHandle(device))
}

// LastChange returns the number of a file's last record in the journal. The file keeps it when the journal drops the record.
func LastChange(file *os.File) (uint64, error) {
	const versionAt, numberAt = 4, 24 // in a USN_RECORD_V2, which ends with the file's name
	var aligned [128]uint64
	record := unsafe.Slice((*byte)(unsafe.Pointer(&aligned)), unsafe.Sizeof(aligned))
	if err := windows.DeviceIoControl(handleOf(file), readFileUSN, nil, 0, &record[0], uint32(len(record)), new(uint32), nil); err != nil {
		return 0, err
	}
	if binary.LittleEndian.Uint16(record[versionAt:]) != 2 {
		return 0, errors.ErrUnsupported
	}
	return binary.LittleEndian.Uint64(record[numberAt:]), nil
}
