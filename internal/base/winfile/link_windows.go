package winfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/Microsoft/go-winio"
	"golang.org/x/sys/windows"
)

// The kinds of link.
const (
	Junction   = "junction"
	FolderLink = "folder"
	FileLink   = "file"
)

// Reparse points with these bits or tags stand for something that is no file.
const (
	surrogateBit = 0x20000000
	appAliasTag  = 0x8000001B
	socketTag    = 0x80000023
)

func reparseTag(file *os.File) (uint32, error) {
	var answer struct{ attributes, tag uint32 }
	err := windows.GetFileInformationByHandleEx(handleOf(file), windows.FileAttributeTagInfo, (*byte)(unsafe.Pointer(&answer)), uint32(unsafe.Sizeof(answer)))
	return answer.tag, err
}

// LinkKind is "" for what is no link. A folder at which a volume is mounted is a junction.
func (i Info) LinkKind() string {
	switch {
	case i.Tag == windows.IO_REPARSE_TAG_MOUNT_POINT:
		return Junction
	case i.Tag != windows.IO_REPARSE_TAG_SYMLINK:
		return ""
	case i.IsFolder():
		return FolderLink
	}
	return FileLink
}

// Filtered reports whether it is an ordinary file or folder whose contents a driver supplies, as with deduplication or
// a cloud drive. Opened as a reparse point, it would show only zeros.
func (i Info) Filtered() bool {
	return i.Tag != 0 && i.Tag&surrogateBit == 0 && i.Tag != appAliasTag && i.Tag != socketTag
}

// MakeLink makes a link of one of those kinds. Only a junction takes no privilege.
func MakeLink(path, target, kind string) error {
	const allowUnprivileged = 2 // in developer mode
	flags := uint32(allowUnprivileged)
	switch kind {
	case Junction:
		return makeJunction(path, target)
	case FolderLink:
		flags |= windows.SYMBOLIC_LINK_FLAG_DIRECTORY
	case FileLink:
	default:
		return fmt.Errorf("the kind of link %q is unknown", kind)
	}
	name, err := extended(path)
	if err != nil {
		return err
	}
	text, err := windows.UTF16PtrFromString(filepath.FromSlash(target))
	if err != nil {
		return err
	}
	return windows.CreateSymbolicLink(name, text, flags)
}

func makeJunction(path, target string) error {
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	point := winio.EncodeReparsePoint(&winio.ReparsePoint{Target: target, IsMountPoint: true})
	err := With(path, windows.GENERIC_WRITE, func(folder *os.File) error {
		return windows.DeviceIoControl(handleOf(folder), windows.FSCTL_SET_REPARSE_POINT, &point[0], uint32(len(point)), nil, 0, new(uint32), nil)
	})
	if err != nil {
		return errors.Join(fmt.Errorf("make a junction: %w", err), os.Remove(path))
	}
	return nil
}
