package restore

import (
	"errors"
	"strings"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The top of a backup of several drives has folders such as "C:", which Windows cannot make. There each is restored as "C".
// A folder that has such a name already may be anybody's, so that restore neither overwrites nor deletes.

// ErrDrives takes the place of ErrNotEmpty, whose advice would not help.
var ErrDrives = errors.New("the destination is not empty, and a backup of several drives cannot overwrite or delete on Windows: " +
	"restore to an empty folder, which gets a folder for each drive, and copy from there")

// renamesDrives reports whether a backup's top holds drives, and this system cannot give folders their names.
func renamesDrives(manifest *api.Manifest) bool {
	if !onWindows {
		return false
	}
	origin := manifest.Origin()
	return origin.Windows && origin.Named != nil && origin.Top == ""
}

func isDrive(name string) bool { return len(name) == 2 && api.StartsWithDrive(name) }

// swapDrive turns a path's first name from "C:" into "C", and from "C" into "C:". So it works
// both ways between such a backup and the disk, and no two names become one.
func swapDrive(path string) string {
	switch first, _, _ := strings.Cut(path, "/"); {
	case isDrive(first):
		return path[:1] + path[2:]
	case isDrive(first + ":"):
		return first + ":" + path[1:]
	}
	return path
}
