package mount

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
)

// OtherWays returns the real paths outside a folder at which other mounts show it, or something in it.
// It takes the folder's real path. A whole file system that is mounted under it counts as its own. A folder that is bound there does not.
func OtherWays(folder string) []string {
	table, _ := mountinfo.GetMounts(nil) // not every system has one
	ways := otherWays(table, folder)
	for _, m := range table {
		if _, inside := below(folder, m.Mountpoint); inside && m.Root == "/" {
			ways = append(ways, otherWays(table, m.Mountpoint)...)
		}
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ways))), func(way string) bool {
		_, inside := below(folder, way)
		return inside
	})
}

func otherWays(table []*mountinfo.Info, folder string) (ways []string) {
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
			if sameFile(way, shown) { // either may be hidden by another mount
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
