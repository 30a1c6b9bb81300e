package cases

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

type inode struct{ device, number uint64 }

// links holds some of one backup's entries that have several names.
type links map[inode][]*tree.Entry

// linksUnder returns the entries at or under the places that have several names, and whether the tree has any of the places.
func linksUnder(reader *tree.Reader, places []string) (linked links, found bool, err error) {
	linked = links{}
	for _, place := range places {
		for entry, err := range reader.Under(place) {
			if vault.KindOf(err) == vault.NotFound {
				break
			} else if err != nil {
				return nil, false, err
			}
			if found = true; entry.Linked && !linked.has(entry) {
				at, kept := inode{entry.Device, entry.Inode}, *entry
				linked[at] = append(linked[at], &kept)
			}
		}
	}
	return linked, found, nil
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
