package api

import (
	"cmp"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// maxSymlinks bounds those that one path leads through.
const maxSymlinks = 40

// maxTargetBytes is the longest symlink that Linux or macOS can make. No longer one is followed.
const maxTargetBytes = 4096

// Layout says what a path means in one backup. Restores, searches and cases all go by it.
type Layout struct {
	// Its Top is the folder that the tree's root stands for, also in a backup of one file.
	Origin
	Tree *tree.Reader
}

// Layout reads what it needs of the backup's tree.
func (m *Manifest) Layout(reader *tree.Reader) (Layout, error) {
	l := Layout{m.Origin(), reader}
	// A redacted copy may name a top that is implied.
	recorded := int(m.GetCoverage().GetTopBytes())
	if l.Top == "" || slices.ContainsFunc(l.Named, func(named string) bool { return named != l.Top }) || recorded >= len(m.Paths[slices.IndexFunc(m.Paths, isAbsolute)]) {
		return l, nil
	}
	root, err := l.Entry("")
	if err != nil || root == nil || !root.Implied {
		return l, err
	}
	folder, name := tree.Split(l.Top)
	file, err := l.Entry(name)
	if file != nil && file.Kind != tree.Dir {
		l.Top = folder
	}
	return l, err
}

func isAbsolute(named []byte) bool { return strings.HasPrefix(Slashed(named), "/") }

// Entry returns nil for a place that the tree lacks.
func (l Layout) Entry(place string) (*tree.Entry, error) {
	entry, err := l.Tree.Lookup(place)
	if vault.KindOf(err) == vault.NotFound {
		return nil, nil
	}
	return entry, err
}

// Name returns a place's absolute path on the source, or the place itself if that is not known.
func (l Layout) Name(place string) string {
	if l.Named == nil {
		return place
	}
	return "/" + strings.TrimSuffix(tree.Join(l.Top, place), "/")
}

// CleanPath turns a path as a person writes it into an entry's.
func CleanPath(name string) string {
	if name = path.Clean(strings.TrimLeft(name, "/")); name == "." {
		return ""
	}
	return name
}

// Select is CleanPath, but takes an absolute path as the source's own if the backup holds that.
func (l Layout) Select(name string) (string, error) {
	onSource := Slashed([]byte(name))
	place, possible := l.Place(path.Clean(onSource))
	if !path.IsAbs(onSource) || !possible {
		return CleanPath(name), nil
	}
	if entry, err := l.Entry(place); entry != nil || err != nil {
		return place, err
	}
	return CleanPath(name), nil
}

// Way is where a path would lead in a restore.
type Way struct {
	// Places begin with the entry that the path names. Each further one is what the one before, a symlink, points to.
	Places []string
	// Beyond is set if symlinks lead to a path that the backup lacks. Another backup may have it.
	Beyond string
}

// Follow takes a path through the backup's symlinks. None is followed to a folder that it lies in.
func (l Layout) Follow(name string) (Way, error) {
	walk := &walker{l, maxSymlinks}
	places, end, err := walk.follow(name)
	way := Way{Places: places}
	if end != name && tree.ValidPath(strings.TrimPrefix(end, "/")) && !slices.ContainsFunc(places, func(place string) bool { return l.Name(place) == end }) {
		way.Beyond = end
	}
	return way, err
}

type walker struct {
	Layout
	symlinksLeft int
}

// follow also returns the path at which the way ends, or "" if it goes round or astray.
func (w *walker) follow(name string) (places []string, end string, _ error) {
	for ; w.symlinksLeft > 0; w.symlinksLeft-- {
		place, possible := w.Place(name)
		if !possible {
			return places, name, nil
		}
		at, entry, err := w.nearest(place)
		if err != nil {
			return nil, "", err
		}
		if at == place {
			places = append(places, place)
		}
		if entry.Kind != tree.Symlink {
			return places, name, nil
		}
		if len(entry.Target) > maxTargetBytes {
			break
		}
		link := w.Name(at)
		if name, err = w.target(link, Slashed([]byte(entry.Target))); name == "" {
			return places, "", err
		}
		name = path.Join(name, place[len(at):])
		if name == "/" || name == "." || name == ".." || strings.HasPrefix(name, "../") || tree.Within(link, name) {
			break
		}
	}
	return places, "", nil
}

// target returns the path that a symlink points to, or "". A ".." climbs from where the names before it have led.
func (w *walker) target(link, text string) (name string, err error) {
	if name = path.Dir(link); path.IsAbs(text) {
		name = "/"
	}
	descended := false
	for part := range strings.SplitSeq(text, "/") {
		if part == ".." && descended {
			w.symlinksLeft--
			if _, name, err = w.follow(name); name == "" {
				return "", err
			}
		}
		name, descended = path.Join(name, part), part != ".." && (descended || tree.ValidName(part))
	}
	return name, nil
}

// nearest returns the entry at a place, or else the last one on the way to it.
func (l Layout) nearest(place string) (at string, entry *tree.Entry, err error) {
	if entry, err = l.Entry(place); entry != nil || err != nil {
		return place, entry, err
	}
	// A symlink can lead through thousands of folders, so the first that the tree lacks is found by halves.
	var folders []string
	for folder := place; folder != ""; folders = append(folders, folder) {
		folder, _ = tree.Split(folder)
	}
	found := sort.Search(len(folders), func(i int) bool {
		folder, failure := l.Entry(folders[i])
		if folder != nil {
			entry = folder
		}
		err = cmp.Or(err, failure)
		return folder != nil
	})
	if err != nil || found == len(folders) {
		return "", nil, cmp.Or(err, vault.Errorf(vault.Damaged, "the backup's tree has no root"))
	}
	return folders[found], entry, nil
}
