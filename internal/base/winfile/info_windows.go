package winfile

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/Microsoft/go-winio"
	"golang.org/x/sys/windows"
)

// Info is what an open file tells of itself. Unlike its folder's listing, that is up to date.
type Info struct {
	Attributes, Volume, Links uint32
	// Tag is that of its reparse point, or 0.
	Tag                        uint32
	ID                         uint64
	Size                       int64
	Created, Modified, Changed time.Time
}

// Stat needs the right to read attributes.
func Stat(file *os.File) (Info, error) {
	var known windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(handleOf(file), &known); err != nil {
		return Info{}, err
	}
	basic, err := winio.GetFileBasicInfo(file)
	if err != nil {
		return Info{}, err
	}
	info := Info{
		Attributes: known.FileAttributes, Volume: known.VolumeSerialNumber, Links: known.NumberOfLinks,
		ID: uint64(known.FileIndexHigh)<<32 | uint64(known.FileIndexLow), Size: int64(known.FileSizeHigh)<<32 | int64(known.FileSizeLow),
		Created: timeOf(basic.CreationTime), Modified: timeOf(basic.LastWriteTime), Changed: timeOf(basic.ChangeTime),
	}
	if basic.ChangeTime == (windows.Filetime{}) { // FAT keeps none
		info.Changed = info.Modified
	}
	if info.Attributes&windows.FILE_ATTRIBUTE_REPARSE_POINT != 0 {
		info.Tag, err = reparseTag(file)
	}
	return info, err
}

// Windows counts ticks of 100 ns from the year 1601. Filetime's own methods cover only the years 1678 to 2262.
const ticksPerSecond, secondsBefore1970 = 10_000_000, 11_644_473_600

func timeOf(t windows.Filetime) time.Time {
	ticks := int64(t.HighDateTime)<<32 | int64(t.LowDateTime)
	return time.Unix(ticks/ticksPerSecond-secondsBefore1970, ticks%ticksPerSecond*100)
}

// SetModified sets a file's modification time. Later writes through the same handle, and its closing, leave that as it is.
func SetModified(file *os.File, t time.Time) error {
	ticks := max(1, (t.Unix()+secondsBefore1970)*ticksPerSecond+int64(t.Nanosecond()/100)) // 0 would change nothing
	return windows.SetFileTime(handleOf(file), nil, nil, &windows.Filetime{LowDateTime: uint32(ticks), HighDateTime: uint32(ticks >> 32)})
}

// IsFolder also holds for a link to a folder.
func (i Info) IsFolder() bool { return i.Attributes&windows.FILE_ATTRIBUTE_DIRECTORY != 0 }

// IsInCloud reports whether a file is only a placeholder, which a read would download.
func (i Info) IsInCloud() bool {
	const cloudTag, cloudVariants = 0x9000001A, 0xF000
	ofCloudDrive := i.Tag == 0 || i.Tag&^cloudVariants == cloudTag // Windows hides that tag from most programs
	return !i.IsFolder() && ofCloudDrive && i.Attributes&windows.FILE_ATTRIBUTE_RECALL_ON_DATA_ACCESS != 0
}

// Mode is the nearest Unix mode. It gives others nothing, so that a restore on Unix, which cannot set the ACL, exposes nothing.
func (i Info) Mode() os.FileMode {
	switch {
	case i.LinkKind() != "":
		return os.ModeSymlink | 0o777
	case i.Tag != 0 && !i.Filtered():
		return os.ModeIrregular
	case i.IsFolder():
		return os.ModeDir | 0o700
	case i.Attributes&windows.FILE_ATTRIBUTE_READONLY != 0:
		return 0o400
	}
	return 0o600
}

type attribute struct {
	name string
	bit  uint32
}

// attributes are those that users set. "Archive" is not among them: it is other backup programs' own note.
var attributes = []attribute{
	{"hidden", windows.FILE_ATTRIBUTE_HIDDEN},
	{"notindexed", windows.FILE_ATTRIBUTE_NOT_CONTENT_INDEXED},
	{"readonly", windows.FILE_ATTRIBUTE_READONLY},
	{"system", windows.FILE_ATTRIBUTE_SYSTEM},
	{"temporary", windows.FILE_ATTRIBUTE_TEMPORARY},
}

// AttributeNames lists the attributes that users set, with commas between them.
func (i Info) AttributeNames() string {
	// NTFS gives its top folder the record 5, and hides it. A copy of that folder is not to be hidden.
	const recordBits, topRecord = 1<<48 - 1, 5
	var names []string
	for _, a := range attributes {
		if i.Attributes&a.bit != 0 && (i.ID&recordBits != topRecord || !i.IsFolder()) {
			names = append(names, a.name)
		}
	}
	return strings.Join(names, ",")
}

// SetAttributes gives a file just the listed ones of those attributes.
func SetAttributes(path, list string) error {
	var wanted, all uint32
	names := strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
	for _, a := range attributes {
		all |= a.bit
		if at := slices.Index(names, a.name); at >= 0 {
			wanted, names = wanted|a.bit, slices.Delete(names, at, at+1)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("the attribute %q is unknown", names[0])
	}
	return With(path, windows.FILE_READ_ATTRIBUTES|windows.FILE_WRITE_ATTRIBUTES, func(file *os.File) error {
		now, err := winio.GetFileBasicInfo(file)
		if err != nil || now.FileAttributes&all == wanted {
			return err
		}
		// Times of 0 change nothing, and nor would attributes of 0.
		next := now.FileAttributes&^all | wanted | windows.FILE_ATTRIBUTE_NORMAL
		if writable := next &^ windows.FILE_ATTRIBUTE_READONLY; writable != next { // Wine sets no other attribute of a read-only file
			if err := winio.SetFileBasicInfo(file, &winio.FileBasicInfo{FileAttributes: writable}); err != nil {
				return err
			}
		}
		return winio.SetFileBasicInfo(file, &winio.FileBasicInfo{FileAttributes: next})
	})
}
