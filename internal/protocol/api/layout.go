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
	Detours
	Tree *tree.Reader
	// share is the top of a backup of Windows shares, which have no Origin, as in "server/data".
	share string
}

// Layout reads what it needs of the backup's tree.
func (m *Manifest) Layout(reader *tree.Reader) (Layout, error) {
	l := Layout{Origin: m.Origin(), Detours: m.Detours(), Tree: reader}
	if l.Windows && l.Named == nil {
		l.share = CleanPath(strings.ReplaceAll(m.TopFolder(), `\`, "/"))
	}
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
	return tree.Absolute(l.TopPath(), place)
}

// TopPath returns the folder that the tree's root stands for, as tree.Absolute takes it.
func (l Layout) TopPath() string { return strings.TrimSuffix("/"+cmp.Or(l.Top, l.share), "/") }

// CleanPath turns a path as a person writes it into an entry's.
func CleanPath(name string) string {
	if name = path.Clean(strings.TrimLeft(name, "/")); name == "." {
		return ""
	}
	return name
}

// Select is CleanPath, but takes an absolute path as the source's own if it lies in the top or above it.
func (l Layout) Select(name string) string {
	onSource := Slashed([]byte(name))
	if place, possible := l.Place(path.Clean(onSource)); path.IsAbs(onSource) && possible {
		return place
	}
	return CleanPath(name)
}

// Way is where a path led on the source, as far as a backup shows.
type Way struct {
	// Places are the entries that the path names and, if those are symlinks, what they point to. Named leaves out the latter.
	Places, Named []string
	// Led holds the absolute paths of those that lie where the path, or a symlink in the tree, says.
	Led []string
	// Beyond holds the further paths to which symlinks lead. Another backup may have them.
	Beyond []string
	// Aliases are the paths under which this backup would have the same files, since it was named through a symlink.
	Aliases []string
}

// Follow takes a path through the backup's symlinks. None is followed to a folder that it lies in.
func (l Layout) Follow(name string) (way Way, err error) {
	end, err := (&walker{l, maxSymlinks}).follow(l.Native(name), &way)
	if !slices.ContainsFunc(way.Places, func(place string) bool { return l.Name(place) == end }) {
		way.Beyond = append(way.Beyond, end)
	}
	way.Beyond = slices.DeleteFunc(way.Beyond, func(path string) bool {
		below := strings.TrimPrefix(path, "/")
		return path == l.Native(name) || below == "" || !tree.ValidPath(below)
	})
	return way, err
}

type walker struct {
	Layout
	symlinksLeft int
}

// follow adds to a way, and returns the path at which it ends, or "" if it goes round or astray.
func (w *walker) follow(name string, way *Way) (end string, _ error) {
	for ; w.symlinksLeft > 0; w.symlinksLeft-- {
		link, err := w.look(name, way)
		if err != nil {
			return "", err
		}
		if link == nil {
			plain := w.Real(name)
			target := w.through(plain)
			if tree.Within(plain, target) {
				return name, nil
			}
			name = target
			continue
		}
		if len(link.text) > maxTargetBytes {
			break
		}
		if name, err = w.target(link.path, Slashed([]byte(link.text))); name == "" {
			return "", err
		}
		name = path.Join(name, link.rest)
		if name == "/" || name == "." || name == ".." || strings.HasPrefix(name, "../") || tree.Within(link.path, name) ||
			tree.Within(w.Real(link.path), w.through(w.Real(name))) {
			break
		}
	}
	return "", nil
}

// symlink is one of the tree's, with what is left of a path that has come to it.
type symlink struct{ path, text, rest string }

// look adds to a way the places that stand for a path, and returns a symlink that is at one or on the way to one.
func (w *walker) look(name string, way *Way) (link *symlink, _ error) {
	names, plain := []string{name}, w.Real(name)
	if plain != name {
		names, way.Beyond = append(names, plain), append(way.Beyond, plain)
	}
	aliases := slices.DeleteFunc(w.aliases(plain), func(alias string) bool { return alias == name })
	way.Aliases = append(way.Aliases, aliases...)
	for i, one := range append(names, aliases...) {
		places, err := w.PlacesOf(one)
		if err != nil {
			return nil, err
		}
		for _, place := range places {
			at, entry, err := w.nearest(place)
			if err != nil {
				return nil, err
			}
			if at == place {
				if way.Places = append(way.Places, place); i > 0 {
					way.Beyond = append(way.Beyond, plain)
				} else if place != "" {
					way.Led = append(way.Led, w.Name(place))
				}
			}
			if entry.Kind == tree.Symlink && link == nil {
				// An alias is never learnt as a name of the files: its symlink may lead elsewhere in another backup.
				if link = (&symlink{w.Name(at), entry.Target, place[len(at):]}); i > 0 {
					link.path = w.Real(link.path)
				}
			}
		}
	}
	if way.Named == nil {
		way.Named = slices.Clone(way.Places)
	}
	return link, nil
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
			if name, err = w.follow(name, new(Way)); name == "" {
				return "", err
			}
		}
		if part == ".." {
			name = cmp.Or(w.through(name), "/")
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

// Landmarks returns the inodes of the folders on the way to an absolute path, the deepest first, and then that of a named path at or under it.
func (l Layout) Landmarks(name string) (inodes []uint64, err error) {
	place, possible := l.Place(name)
	if !possible {
		return nil, nil
	}
	at, _, err := l.nearest(place)
	if err != nil {
		return nil, err
	}
	var places []string
	for places = append(places, at); at != ""; places = append(places, at) {
		at, _ = tree.Split(at)
	}
	folders := len(places)
	if i := slices.IndexFunc(l.Named, func(named string) bool { return tree.Within("/"+named, name) }); i >= 0 {
		places = append(places, l.Places([]string{"/" + l.Named[i]})...)
	}
	for i, place := range places {
		entry, err := l.Entry(place)
		if err != nil {
			return nil, err
		}
		if entry != nil && !entry.Implied && entry.Inode != 0 && (entry.Kind == tree.Dir || i == folders) {
			inodes = append(inodes, entry.Inode)
		}
	}
	return inodes, nil
}
