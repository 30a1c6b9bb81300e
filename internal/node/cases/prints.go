package cases

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A snapshot of a case's very folder, or a symlink to it, shares no name with the case's path. But its files are the same:
// each has its path below the folder, its size, its first chunk, and its times of modification and of change.
// A case learns those as a fingerprint of each of its files. A folder that holds a file with one is a lookalike.
//
// The change time tells the blank form in one patient's folder from its copy in another's, since no program can set it.
// Inode numbers play no part: file systems reuse them, and some snapshots show other ones. So a copy that was made
// in the same tick of the clock is a lookalike: see journal/bugs/N50-form-copied-in-one-tick.md.

// A case that has this many other names learns no more fingerprints, which leaves its room to rulings and hard links.
const maxNamesWithPrints = 4096

// stampOf returns the part of a fingerprint that takes no further reading. It is never zero.
func stampOf(e *tree.Entry) uint64 {
	var fields [16]byte
	binary.BigEndian.PutUint64(fields[:], uint64(e.Size))
	binary.BigEndian.PutUint64(fields[8:], uint64(e.ModTime.UnixNano()))
	sum := sha256.Sum256(fields[:])
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// printOf returns the fingerprint of a file that lies at or below a place.
func printOf(l api.Layout, place string, e *tree.Entry) (*api.Link, error) {
	first, err := l.Tree.FirstChunk(e)
	below := strings.TrimPrefix(e.Path[len(place):], "/")
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %x", below, first[:]))
	link := &api.Link{Fingerprint: stampOf(e), Origin: sum[:halfOrigin]}
	if e.Stamped() { // any other has a marker in place of its change time
		link.Origin = binary.BigEndian.AppendUint64(link.Origin, uint64(e.ChangeTime.UnixNano()))
	}
	return link, err
}

// samePrint compares two fingerprints with one stamp. Their change times count only if both have one.
func samePrint(a, b *api.Link) bool {
	return bytes.HasPrefix(a.Origin, b.Origin) || bytes.HasPrefix(b.Origin, a.Origin)
}

// printsOf returns the fingerprints of up to limit files at or below a place.
func printsOf(l api.Layout, place string, limit int) (prints []*api.Link, _ error) {
	for entry, err := range l.Tree.Under(place) {
		if err != nil || len(prints) == limit {
			return prints, err
		}
		if entry.Kind != tree.File {
			continue
		}
		link, err := printOf(l, place, entry)
		if err != nil {
			return nil, err
		}
		prints = append(prints, link)
	}
	return prints, nil
}

// newPrints returns what a case with so many names may learn from a backup. As with names, what lies behind a source's
// symlink counts only in that source. A hard link is left out, since its name may pass to another file.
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
		some, err := printsOf(l, place, maxNamesWithPrints-names-len(prints))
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

// byPrints notes what holds a file with one of the case's fingerprints, which are given by their stamps.
func (s *lookalikeSearch) byPrints(ctx context.Context, searcher *tree.Searcher, known map[uint64][]*api.Link, source string) error {
	if len(known) == 0 {
		return nil
	}
	query := tree.Query{
		ID:      sha256.Sum256(fmt.Appendf(nil, "stamps %d", slices.Sorted(maps.Keys(known)))),
		Matches: func(e *tree.Entry) bool { return e.Kind == tree.File && known[stampOf(e)] != nil },
	}
	return searcher.Search(ctx, s.Tree, query, func(place string) error {
		entry, err := s.Tree.Lookup(place)
		if err != nil {
			return err
		}
		for ; ; place, _ = tree.Split(place) {
			seen, err := printOf(s.Layout, place, entry)
			if err != nil {
				return err
			}
			same := slices.ContainsFunc(known[seen.Fingerprint], func(k *api.Link) bool {
				return samePrint(k, seen) && (k.Source == "" || k.Source == source)
			})
			if name := s.Name(place); same && name != "" && name != "/" && s.counts(name) {
				s.same = append(s.same, name)
			}
			if place == "" {
				return nil
			}
		}
	})
}
