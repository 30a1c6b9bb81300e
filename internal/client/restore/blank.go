package restore

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/lockvault/lockvault/internal/client/source"
)

// ErrNotEmpty refuses a destination that holds somebody's files.
var ErrNotEmpty = errors.New("the destination is not empty: use --overwrite to restore over what is there")

const lostAndFound = source.LostAndFound

// systemFolders are what systems and file servers put at the top of every new volume.
var systemFolders = []string{
	lostAndFound, ".snapshot", ".zfs", ".fseventsd", ".Spotlight-V100", ".Trashes", ".TemporaryItems", "System Volume Information", "$RECYCLE.BIN",
}

func isSystemFolder(name string) bool { return slices.Contains(systemFolders, name) }

// ofTheVolume reports whether an entry came with its volume, and holds nobody's files.
func ofTheVolume(in handle, name string) bool {
	if !isSystemFolder(name) {
		return false
	}
	if found, err := in.stat(name); err != nil || !found.isDir() || name != lostAndFound {
		return err == nil && found.isDir()
	}
	names, err := namesIn(in, name)
	return errors.Is(err, fs.ErrPermission) || err == nil && len(names) == 0 // what cannot be read cannot be replaced
}

// isBlank reports whether a folder holds only stagings, what came with its volume, and other such volumes.
func isBlank(folder handle, found status, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		return !isStaging(name) && !ofTheVolume(folder, name) && !isBlankVolume(folder, found, name)
	})
}

// An empty file with this suffix in the staging tells later tries that the first found the destination blank.
const blankSuffix = ".blank"

// beganBlank takes the names in the destination, and reports whether that is blank, or was so at the first try.
func (d *destination) beganBlank(names []string) bool {
	if staging := d.stagingIn(d.root); staging != nil {
		defer func() { _ = staging.close() }()
		if _, err := staging.stat(d.prefix + blankSuffix); err == nil {
			return true
		}
	}
	return isBlank(d.root, d.before, names)
}

// rememberBlank does not fail: without its file, a resume only spares more.
func (d *destination) rememberBlank() {
	if !d.wasBlank {
		return
	}
	if file, err := d.staging.createFile(d.prefix+blankSuffix, false); err == nil {
		_ = file.close()
	}
}

func isBlankVolume(in handle, parent status, name string) bool {
	found, err := in.stat(name)
	if err != nil || !found.startsVolume(parent) {
		return false
	}
	folder, err := in.openFolder(name)
	if err != nil {
		return false
	}
	defer func() { _ = folder.close() }()
	names, err := folder.names()
	return err == nil && isBlank(folder, found, names)
}

func namesIn(in handle, name string) ([]string, error) {
	folder, err := in.openFolder(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = folder.close() }()
	return folder.names()
}
