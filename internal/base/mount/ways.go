package mount

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
)

// Alias says that mounts show one file or folder at two real paths.
type Alias struct{ Way, Shown string }

// Aliases returns each other path at which a folder, or anything in it, shows. It takes the folder's real path.
func Aliases(folder string) []Alias {
	return aliasesWithin(folder, func(*mountinfo.Info) bool { return true })
}

// OtherWays returns the real paths outside a folder at which other mounts show it, or something in it.
// It takes the folder's real path. A whole file system that is mounted under it counts as its own. A folder that is bound there does not.
func OtherWays(folder string) (ways []string) {
	for _, alias := range aliasesWithin(folder, func(m *mountinfo.Info) bool { return m.Root == "/" }) {
		if _, inside := below(folder, alias.Way); !inside {
			ways = append(ways, alias.Way)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ways)))
}

func aliasesWithin(folder string, counts func(*mountinfo.Info) bool) []Alias {
	table, _ := mountinfo.GetMounts(nil) // not every system has one
	aliases := aliasesOf(table, folder)
	for _, m := range table {
		if _, inside := below(folder, m.Mountpoint); inside && counts(m) {
			aliases = append(aliases, aliasesOf(table, m.Mountpoint)...)
		}
	}
	return aliases
}

func aliasesOf(table []*mountinfo.Info, folder string) (aliases []Alias) {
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
			if way != shown && sameFile(way, shown) { // either may be hidden by another mount
				aliases = append(aliases, Alias{way, shown})
			}
		}
	}
	return aliases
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
