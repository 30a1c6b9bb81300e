package mount

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
)

// OtherWays returns the real paths outside a folder at which other mounts show it, or something in it.
// It takes the folder's real path.
func OtherWays(folder string) (ways []string) {
	table, _ := mountinfo.GetMounts(nil) // not every system has one
	for _, own := range table {
		rest, holds := below(own.Mountpoint, folder)
		if !holds {
			continue
		}
		onVolume := filepath.Join(own.Root, rest)
		for _, other := range table {
			if other.Major != own.Major || other.Minor != own.Minor {
				continue
			}
			way, shown := other.Mountpoint, folder
			if rest, holds := below(other.Root, onVolume); holds {
				way = filepath.Join(way, rest)
			} else if rest, holds := below(onVolume, other.Root); holds {
				shown = filepath.Join(shown, rest)
			} else {
				continue
			}
			// Either may be hidden by another mount.
			if _, inside := below(folder, way); !inside && !slices.Contains(ways, way) && sameFile(way, shown) {
				ways = append(ways, way)
			}
		}
	}
	return ways
}

// below returns the way from a folder to a path, if that is the folder or lies under it.
func below(folder, path string) (rest string, holds bool) {
	rest, err := filepath.Rel(folder, path)
	return rest, err == nil && filepath.IsLocal(rest)
}

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, _ := os.Stat(b)
	return err == nil && os.SameFile(first, second)
}
