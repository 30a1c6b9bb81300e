package cases

import (
	"bytes"
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

type inode struct{ device, number uint64 }

// links holds what tells some of one backup's entries that have several names from all others.
type links struct {
	keys   map[tree.LinkKey]bool
	chunks map[inodeChunk]bool
}

type inodeChunk struct {
	inode
	key vault.ChunkKey
}

// linksUnder returns the entries that have several names, at or under some places that the tree has.
func linksUnder(reader *tree.Reader, places []string) (links, error) {
	linked := links{map[tree.LinkKey]bool{}, map[inodeChunk]bool{}}
	for _, place := range places {
		for entry, err := range reader.Under(place) {
			if err != nil {
				return linked, err
			}
			if key, isLinked := entry.LinkKey(); isLinked {
				linked.keys[key] = true
				for chunk := range chunksOf(entry) {
					linked.chunks[chunk] = true
				}
			}
		}
	}
	return linked, nil
}

// chunksOf leaves out holes, which are common to all.
func chunksOf(e *tree.Entry) iter.Seq[inodeChunk] {
	return func(yield func(inodeChunk) bool) {
		for _, x := range e.Content.Extents {
			if !x.Ref.IsZero() && !yield(inodeChunk{inode{e.Device, e.Inode}, x.Key}) {
				return
			}
		}
	}
}

// has reports whether an entry is another name of one of them. The inode's number is not enough: it may have
// been reused between the reading of two names. But a file that changed meanwhile is known by a chunk that it kept.
func (l links) has(e *tree.Entry) bool {
	key, linked := e.LinkKey()
	if !linked || l.keys[key] {
		return linked
	}
	for chunk := range chunksOf(e) {
		if l.chunks[chunk] {
			return true
		}
	}
	return false
}

// otherNames returns the names, outside the case's places, of the files that are inside. Only if some have any does it read the whole tree.
func otherNames(l api.Layout, source string, held holding) (names []*api.Link, err error) {
	places := slices.Concat(held.telling, held.spared)
	linked, err := linksUnder(l.Tree, held.telling)
	if err != nil || len(linked.keys) == 0 {
		return nil, err
	}
	size := 0
	for entry, err := range l.Tree.Under("") {
		if err != nil {
			return nil, err
		}
		if !linked.has(entry) || slices.ContainsFunc(places, func(place string) bool { return tree.Within(entry.Path, place) }) {
			continue
		}
		link := &api.Link{Path: []byte(l.Name(entry.Path)), Size: entry.Size, Modified: entry.ModTime.UnixNano()}
		if link.Origin, err = originOf(l, source, entry); err != nil {
			return nil, err
		}
		if plain := l.Real(string(link.Path)); plain != string(link.Path) {
			other := link.CloneVT()
			other.Path = []byte(plain)
			names, size = append(names, other), size+other.SizeVT()
		}
		if names, size = append(names, link), size+link.SizeVT(); len(names) > maxLinks || size > maxLinkBytes {
			break // more than a case takes
		}
	}
	return names, nil
}

// halfOrigin is the size of each of the two hashes in a link's origin.
const halfOrigin = 8

func originOf(l api.Layout, source string, e *tree.Entry) ([]byte, error) {
	first, err := l.Tree.FirstChunk(e)
	content, seenIn := sha256.Sum256(append([]byte("link "), first[:]...)), sha256.Sum256([]byte(source))
	return slices.Concat(content[:halfOrigin], seenIn[:halfOrigin]), err
}

// isOneOf reports whether an entry is a version of a hard link. A machine can give any name, size and time to a link of its own,
// so one that was seen in another source must begin with the same bytes too.
func isOneOf(versions []*api.Link, l api.Layout, source string, e *tree.Entry) (bool, error) {
	var origin []byte
	for _, link := range versions {
		if e.Kind == tree.Dir || e.Size != link.Size || e.ModTime.UnixNano() != link.Modified {
			continue
		}
		if len(link.Origin) != 2*halfOrigin {
			return true, nil
		}
		if origin == nil {
			var err error
			if origin, err = originOf(l, source, e); err != nil {
				return false, err
			}
		}
		if bytes.HasPrefix(origin, link.Origin[:halfOrigin]) || bytes.HasSuffix(origin, link.Origin[halfOrigin:]) {
			return true, nil
		}
	}
	return false, nil
}
