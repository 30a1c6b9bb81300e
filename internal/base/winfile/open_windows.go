package winfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
)

// A file that is open here keeps no other program from reading, writing or removing it.
const shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE

// DevicePrefix starts a path that names its volume by the kernel's device, as a shadow copy's does.
const DevicePrefix = `\\?\GLOBALROOT\Device\`

// extended returns a path in the form that may be long, and in which no name has a special meaning.
func extended(path string) (*uint16, error) {
	if path == "" {
		return nil, fs.ErrNotExist
	}
	if path = filepath.FromSlash(path); path == filepath.VolumeName(path) {
		path += `\` // the top of the drive, and not its working folder
	}
	if rest, onDevice := strings.CutPrefix(path, DevicePrefix); onDevice && !strings.Contains(rest, `\`) {
		path += `\` // its top folder, and not the device
	} else if !strings.HasPrefix(path, `\\?\`) && !strings.HasPrefix(path, `\\.\`) {
		absolute, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		if path = `\\?\` + absolute; strings.HasPrefix(absolute, `\\`) {
			path = `\\?\UNC` + absolute[1:]
		}
	}
	return windows.UTF16PtrFromString(path)
}

func open(path string, access, flags uint32) (*os.File, error) {
	name, err := extended(path)
	if err != nil {
		return nil, err
	}
	h, err := windows.CreateFile(name, access, shareAll, nil, windows.OPEN_EXISTING, flags|windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(h), path), nil
}

// Open opens a file, a folder or a link itself.
func Open(path string, access uint32) (*os.File, error) {
	return open(path, access, windows.FILE_FLAG_OPEN_REPARSE_POINT)
}

// OpenFollowing opens what a path leads to.
func OpenFollowing(path string, access uint32) (*os.File, error) { return open(path, access, 0) }

// With runs some work on what Open gives.
func With(path string, access uint32, work func(*os.File) error) error {
	file, err := Open(path, access)
	if err != nil {
		return err
	}
	return errors.Join(work(file), file.Close())
}

func handleOf(file *os.File) windows.Handle { return windows.Handle(file.Fd()) }

// request is a call of NtCreateFile, which alone can open a path from an open folder.
type request struct{ access, share, disposition, options uint32 }

func (r request) at(in *os.File, path string) (*os.File, error) {
	name, err := windows.NewNTUnicodeString(filepath.FromSlash(path))
	if err != nil {
		return nil, err
	}
	object := windows.OBJECT_ATTRIBUTES{RootDirectory: handleOf(in), ObjectName: name, Attributes: windows.OBJ_CASE_INSENSITIVE}
	object.Length = uint32(unsafe.Sizeof(object))
	var h windows.Handle
	options := r.options | windows.FILE_OPEN_FOR_BACKUP_INTENT | windows.FILE_SYNCHRONOUS_IO_NONALERT
	err = windows.NtCreateFile(&h, r.access|windows.SYNCHRONIZE, &object, new(windows.IO_STATUS_BLOCK), nil, 0, r.share, r.disposition, options, 0, 0)
	if status, failed := errors.AsType[windows.NTStatus](err); failed && status == windows.STATUS_DELETE_PENDING {
		return nil, windows.ERROR_FILE_NOT_FOUND
	} else if failed {
		return nil, status.Errno()
	}
	return os.NewFile(uintptr(h), filepath.Join(in.Name(), path)), nil
}

// OpenAt is Open for a path from an open folder. The empty path opens in once more, which may then be a file.
func OpenAt(in *os.File, path string, access uint32) (*os.File, error) {
	return request{access, shareAll, windows.FILE_OPEN, windows.FILE_OPEN_REPARSE_POINT}.at(in, path)
}

// OpenFilteredAt is OpenAt for a file or folder that is no link, and whose contents a driver supplies: see Info.Filtered.
// It would follow a link, so the caller compares the result's ID.
func OpenFilteredAt(in *os.File, path string, access uint32) (*os.File, error) {
	return request{access, shareAll, windows.FILE_OPEN, 0}.at(in, path)
}

// The flags of GetFinalPathNameByHandle.
const volumeAsDrive, volumeAsDevice = 0, 2

func finalPath(file *os.File, flags uint32) (string, error) {
	buffer := make([]uint16, windows.MAX_LONG_PATH)
	_, err := windows.GetFinalPathNameByHandle(handleOf(file), &buffer[0], uint32(len(buffer)), flags)
	return windows.UTF16ToString(buffer), err
}

// Resolve returns an absolute path without links, and with its names as the volume spells them.
// Unlike filepath.EvalSymlinks, it resolves junctions too.
func Resolve(path string) (string, error) {
	file, err := OpenFollowing(path, windows.FILE_READ_ATTRIBUTES)
	if err != nil {
		return "", err
	}
	defer file.Close()
	final, err := finalPath(file, volumeAsDrive)
	if rest, onShare := strings.CutPrefix(final, `\\?\UNC\`); onShare {
		return `\\` + rest, err
	}
	return strings.TrimPrefix(final, `\\?\`), err
}
