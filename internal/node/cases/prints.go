package cases

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A snapshot, a bind mount and a symlink show the very same files, with their inode numbers and times, under any name.
// So a case learns fingerprints of the files or folders that its paths name, and an entry elsewhere that has one is a
// lookalike. Every file system uses the same inode numbers, so a fingerprint is the entry's inode and one more thing:
// its last name, or the inode, size, times and first chunk of the entry itself or of one of the first entries in it.
//
// Content alone is not enough. It would match the blank form that lies in every patient's folder.

const (
	// A case learns from the first learntEntries entries of a folder. Another folder's first comparedEntries are checked.
	learntEntries, comparedEntries = 8, 256
	// A case that has this many other names learns no more fingerprints, which leaves its room to rulings and hard links.
	maxNamesWithPrints = 4096
)

// printsOf returns the fingerprints of the entry at a place, from up to limit entries.
func printsOf(l api.Layout, place string, limit int) (prints []*api.Link, _ error) {
	var inode uint64
	add := func(format string, args ...any) {
		sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
		prints = append(prints, &api.Link{Inode: inode, Fingerprint: binary.BigEndian.Uint64(sum[:]) | 1})
	}
	for entry, err := range l.Tree.Under(place) {
		if err != nil {
			return nil, err
		}
		if entry.Path == place {
			if inode = entry.Inode; inode == 0 { // a stream, or a folder that was not read
				return nil, nil
			}
			add("name %s", path.Base(l.Name(place)))
		}
		first, err := l.Tree.FirstChunk(entry)
		if err != nil {
			return nil, err
		}
		add("version %d %d %d %d %x", entry.Inode, entry.Size, entry.ModTime.UnixNano(), entry.ChangeTime.UnixNano(), first[:])
		if len(prints) > limit {
			break
		}
	}
	return prints, nil
}

// newPrints returns what a case with so many names may learn from a backup. As with names, what lies behind a source's
// symlink counts only in that source. A hard link is left out, since its name and inode may pass to another file.
func (in scope) newPrints(l api.Layout, source string, held holding, names int) (prints []*api.Link, _ error) {
	led := slices.Concat(in.led[source], held.led)
	for _, place := range held.places {
		if names+len(prints) >= maxNamesWithPrints {
			break
		}
		name := l.Name(place)
		liesIn := func(folder string) bool {
			return tree.Within(place, folder) || tree.Within(name, folder) || tree.Within(l.Real(name), folder)
		}
		direct := slices.ContainsFunc(in.paths, liesIn)
		if !direct && !slices.ContainsFunc(led, liesIn) {
			continue
		}
		some, err := printsOf(l, place, learntEntries)
		if err != nil {
			return nil, err
		}
		for _, link := range some {
			if !direct {
				link.Source = source
			}
			prints = append(prints, link)
		}
	}
	return prints, nil
}

// withoutSurplusPrints drops the fingerprints for which a case with so many names has no room.
func withoutSurplusPrints(fresh []*api.Link, names int) (kept []*api.Link) {
	for _, link := range fresh {
		if link.Fingerprint == 0 || names+len(kept) < maxNamesWithPrints {
			kept = append(kept, link)
		}
	}
	return kept
}

// byPrints notes the entries that have one of the case's fingerprints, which are given by inode.
func (s *lookalikeSearch) byPrints(ctx context.Context, searcher *tree.Searcher, known map[uint64][]*api.Link, source string) error {
	if len(known) == 0 {
		return nil
	}
	query := tree.Query{
		ID:      sha256.Sum256(fmt.Appendf(nil, "inodes %d", slices.Sorted(maps.Keys(known)))),
		Matches: func(e *tree.Entry) bool { return known[e.Inode] != nil },
	}
	return searcher.Search(ctx, s.Tree, query, func(place string) error {
		prints, err := printsOf(s.Layout, place, comparedEntries)
		same := slices.ContainsFunc(prints, func(p *api.Link) bool {
			return slices.ContainsFunc(known[p.Inode], func(k *api.Link) bool {
				return k.Fingerprint == p.Fingerprint && (k.Source == "" || k.Source == source)
			})
		})
		if name := s.Name(place); same && name != "" && name != "/" && !s.ruledOut[name] {
			s.same = append(s.same, name)
		}
		return err
	})
}
