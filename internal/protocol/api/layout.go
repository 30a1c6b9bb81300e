package api

import (
	"path"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// maxSymlinks bounds those that one path leads through.
const maxSymlinks = 40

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
	if l.Top == "" || !slices.Contains(l.Named, l.Top) || recorded >= len(m.Paths[slices.IndexFunc(m.Paths, isAbsolute)]) {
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

// Follow returns the places that a path would lead to in a restore: its own, and those behind the backup's symlinks.
// A symlink is not followed to a folder that it lies in.
func (l Layout) Follow(name string) (places []string, _ error) {
	for range maxSymlinks {
		place, possible := l.Place(name)
		if !possible {
			break
		}
		at, entry, err := l.nearest(place)
		if err != nil {
			return nil, err
		}
		if at == place {
			places = append(places, place)
		}
		if entry.Kind != tree.Symlink {
			break
		}
		link := l.Name(at)
		if name = Slashed([]byte(entry.Target)); !path.IsAbs(name) {
			name = path.Join(path.Dir(link), name)
		}
		name = path.Join(name, place[len(at):])
		if name == "/" || name == "." || name == ".." || strings.HasPrefix(name, "../") || tree.Within(link, name) {
			break
		}
	}
	return places, nil
}

// nearest returns the entry at a place, or else the last one on the way to it.
func (l Layout) nearest(place string) (string, *tree.Entry, error) {
	for {
		entry, err := l.Entry(place)
		if entry != nil || err != nil {
			return place, entry, err
		}
		if place == "" {
			return "", nil, vault.Errorf(vault.Damaged, "the backup's tree has no root")
		}
		place, _ = tree.Split(place)
	}
}
