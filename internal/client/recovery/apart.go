package recovery

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/lockvault/lockvault/internal/client/restore"
)

// maxLinks is how many links that lead to nothing yet are followed one from another.
const maxLinks = 8

// Overlap finds two folders of which the second is the first or lies under it, by whatever
// links, mounts or spellings they are reached. They are absolute, and need not exist.
func Overlap(folders []string) (outer, inner int, found bool) {
	resolved, canonical := make([]string, len(folders)), make([]string, len(folders))
	known := aliases{byPath: map[string]string{}}
	for i, folder := range folders {
		resolved[i] = resolve(folder, maxLinks)
		canonical[i] = known.canonical(resolved[i])
	}
	for _, paths := range [][]string{folders, resolved, canonical} {
		if outer, inner, found = overlapByName(paths); found {
			return outer, inner, true
		}
	}
	mounts, _ := mountinfo.GetMounts(nil) // not every system has a table
	for inner, path := range resolved {
		for _, other := range otherWays(path, mounts) {
			for outer := range resolved {
				if outer != inner && isUnder(other, resolved[outer]) {
					return outer, inner, true
				}
			}
		}
	}
	return 0, 0, false
}

func isUnder(path, folder string) bool {
	return path == folder || strings.HasPrefix(path, strings.TrimSuffix(folder, "/")+"/")
}

// otherWays returns the other paths to a folder on a mount that shows only a part of its file system, as a bind mount may.
func otherWays(path string, mounts []*mountinfo.Info) (ways []string) {
	for _, part := range mounts {
		if part.Root == "/" || !isUnder(path, part.Mountpoint) {
			continue
		}
		for _, whole := range mounts {
			if whole.Major != part.Major || whole.Minor != part.Minor || whole.Root == part.Root || !isUnder(part.Root, whole.Root) {
				continue
			}
			// Either may be hidden by another mount.
			if way := filepath.Join(whole.Mountpoint, part.Root[len(whole.Root):]); sameFolder(way, part.Mountpoint) {
				ways = append(ways, filepath.Join(way, path[len(part.Mountpoint):]))
			}
		}
	}
	return ways
}

func sameFolder(a, b string) bool {
	first, err := os.Stat(a)
	second, _ := os.Stat(b)
	return err == nil && os.SameFile(first, second)
}

func overlapByName(paths []string) (outer, inner int, found bool) {
	byFold := map[string][]int{}
	for i, path := range paths {
		byFold[restore.Fold(path)] = append(byFold[restore.Fold(path)], i)
	}
	for inner, path := range paths {
		for below := ""; path != below; below, path = path, filepath.Dir(path) {
			for _, outer := range byFold[restore.Fold(path)] {
				if outer != inner && sameSpelling(paths[outer], path) {
					return outer, inner, true
				}
			}
		}
	}
	return 0, 0, false
}

// sameSpelling reports whether two paths that fold alike may be one folder.
func sameSpelling(a, b string) bool {
	for ; a != b; a, b = filepath.Dir(a), filepath.Dir(b) {
		if filepath.Dir(a) == a { // drives
			break
		}
		if filepath.Base(a) != filepath.Base(b) && !mayFoldCase(filepath.Dir(a)) {
			return false
		}
	}
	return true
}

// mayFoldCase tries it out in the nearest folder that exists.
func mayFoldCase(folder string) bool {
	for _, err := os.Stat(folder); err != nil && filepath.Dir(folder) != folder; _, err = os.Stat(folder) {
		folder = filepath.Dir(folder)
	}
	probe, err := os.MkdirTemp(folder, ".lockvault-probe-")
	if err != nil {
		return true
	}
	defer func() { _ = os.Remove(probe) }()
	_, err = os.Stat(filepath.Join(folder, strings.ToUpper(filepath.Base(probe))))
	return !os.IsNotExist(err)
}

// resolve also follows a link whose target another restore may make.
func resolve(path string, links int) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if filepath.Dir(path) == path {
		return path
	}
	folder := resolve(filepath.Dir(path), links)
	path = filepath.Join(folder, filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || links == 0 {
		return path
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(folder, target)
	}
	return resolve(filepath.Clean(target), links-1)
}

// aliases gives a folder that is mounted in several places the first path at which it was seen.
type aliases struct {
	byPath map[string]string
	seen   []seenFolder
}

type seenFolder struct {
	path string
	info os.FileInfo
}

func (a *aliases) canonical(path string) string {
	if known, ok := a.byPath[path]; ok {
		return known
	}
	known := path
	if filepath.Dir(path) != path {
		known = filepath.Join(a.canonical(filepath.Dir(path)), filepath.Base(path))
	}
	if info, err := os.Stat(path); err == nil {
		if at := slices.IndexFunc(a.seen, func(s seenFolder) bool { return os.SameFile(s.info, info) }); at >= 0 {
			known = a.seen[at].path
		} else {
			a.seen = append(a.seen, seenFolder{known, info})
		}
	}
	a.byPath[path] = known
	return known
}
