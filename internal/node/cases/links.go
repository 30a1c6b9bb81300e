package cases

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

type inode struct{ device, number uint64 }

// links holds some of one backup's entries that have several names.
type links map[inode][]*tree.Entry

// linksUnder returns the entries that have several names, at or under some places that the tree has.
func linksUnder(reader *tree.Reader, places []string) (links, error) {
	linked := links{}
	for _, place := range places {
		for entry, err := range reader.Under(place) {
			if err != nil {
				return nil, err
			}
			if entry.Linked && !linked.has(entry) {
				at, kept := inode{entry.Device, entry.Inode}, *entry
				linked[at] = append(linked[at], &kept)
			}
		}
	}
	return linked, nil
}

// otherNames returns the names, outside the places, of the files that are inside. Only if some have any does it read the whole tree.
func otherNames(l api.Layout, places []string) (names []*api.Link, err error) {
	reader := l.Tree
	linked, err := linksUnder(reader, places)
	if err != nil || len(linked) == 0 {
		return nil, err
	}
	for entry, err := range reader.Under("") {
		if err != nil {
			return nil, err
		}
		if !linked.has(entry) || slices.ContainsFunc(places, func(place string) bool { return tree.Within(entry.Path, place) }) {
			continue
		}
		if names = append(names, &api.Link{Path: []byte(l.Name(entry.Path)), Size: entry.Size, Modified: entry.ModTime.UnixNano()}); len(names) > maxLinks {
			break // more than a case takes
		}
	}
	return names, nil
}

// has reports whether an entry is another name of one of them. The inode's number is not enough: it may have
// been reused between the reading of two names. But a file that changed meanwhile is known by a chunk that it kept.
func (l links) has(e *tree.Entry) bool {
	key, linked := e.LinkKey()
	return linked && slices.ContainsFunc(l[inode{e.Device, e.Inode}], func(other *tree.Entry) bool {
		otherKey, _ := other.LinkKey()
		return key == otherKey || shareContent(e.Content, other.Content)
	})
}

func shareContent(a, b tree.Content) bool {
	keys := map[vault.ChunkKey]bool{}
	for _, x := range a.Extents {
		keys[x.Key] = !x.Ref.IsZero() // holes are common to all
	}
	return slices.ContainsFunc(b.Extents, func(x tree.Extent) bool { return keys[x.Key] })
}
