package cases

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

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

// A case that has this many other names keeps further fingerprints in its reserve, which leaves room for rulings and hard links.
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

// printSet holds fingerprints by their stamps.
type printSet struct {
	byStamp map[uint64][]*api.Link
	// queryID differs between sets with other stamps.
	queryID func() [sha256.Size]byte
}

// newPrintSet takes the fingerprints among some links.
func newPrintSet(links []*api.Link) *printSet {
	byStamp := map[uint64][]*api.Link{}
	for _, link := range links {
		if link.Fingerprint != 0 {
			byStamp[link.Fingerprint] = append(byStamp[link.Fingerprint], link)
		}
	}
	return &printSet{byStamp, sync.OnceValue(func() [sha256.Size]byte {
		return sha256.Sum256(fmt.Appendf(nil, "stamps %d", slices.Sorted(maps.Keys(byStamp))))
	})}
}

// eachPrint gives take the fingerprints of the case's files in a backup that follow a position. If take returns false, it
// returns how far it came. As with names, what lies behind a source's symlink counts only in that source.
// A hard link is left out, since its name may pass to another file.
func (in scope) eachPrint(l api.Layout, source string, held holding, from *PrintsPosition, take func(*api.Link) bool) (*PrintsPosition, error) {
	led := slices.Concat(in.led[source], held.led)
	for _, place := range held.telling {
		name := l.Name(place)
		liesIn := func(folder string) bool {
			folder = l.Native(folder)
			return l.Within(place, folder) || l.Within(name, folder) || l.Within(l.Real(name), folder)
		}
		direct := slices.ContainsFunc(in.paths, liesIn)
		if !direct && !slices.ContainsFunc(led, liesIn) || tree.Compare(place, string(from.GetPlace())) < 0 {
			continue
		}
		start := place
		if from != nil && place == string(from.Place) {
			start = tree.After(string(from.Path))
		}
		for entry, err := range filesUnder(l.Tree, place, start) {
			if err != nil {
				return nil, err
			}
			if l.Named == nil && entry.Inode == 0 { // a stream or an object was on no disk, so no snapshot shows it
				continue
			}
			link, err := printOf(l, place, entry)
			if err != nil {
				return nil, err
			}
			if !direct {
				link.Source = source
			}
			if !take(link) {
				return &PrintsPosition{Place: []byte(place), Path: []byte(entry.Path)}, nil
			}
		}
	}
	return nil, nil
}

// filesUnder yields the regular files at or below a place, from a position on.
func filesUnder(reader *tree.Reader, place, start string) iter.Seq2[*tree.Entry, error] {
	return func(yield func(*tree.Entry, error) bool) {
		_ = reader.Seek(start) // Next repeats its error
		for {
			switch entry, err := reader.Next(); {
			case errors.Is(err, io.EOF):
				return
			case err != nil:
				yield(nil, err)
				return
			case !tree.Within(entry.Path, place), entry.Kind == tree.File && !yield(entry, nil):
				return
			}
		}
	}
}

// newPrints returns the fingerprints in a backup that a case's names lack, as far as those have room.
func (in scope) newPrints(l api.Layout, source string, held holding, names []*api.Link) (prints []*api.Link, _ error) {
	room := maxNamesWithPrints - len(names)
	if room <= 0 || len(held.telling) == 0 {
		return nil, nil
	}
	seen := keysOf(names)
	_, err := in.eachPrint(l, source, held, nil, func(link *api.Link) bool {
		if key := link.Key(); !seen[key] {
			seen[key], prints = true, append(prints, link)
		}
		return len(prints) < room
	})
	return prints, err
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

// byPrints notes what holds a file with one of the case's fingerprints.
func (s *lookalikeSearch) byPrints(ctx context.Context, known *printSet, source string) error {
	if len(known.byStamp) == 0 {
		return nil
	}
	query := tree.Query{
		ID:      known.queryID(),
		Matches: func(e *tree.Entry) bool { return e.Kind == tree.File && known.byStamp[stampOf(e)] != nil },
	}
	return s.finder.search(ctx, query, func(place string) error {
		entry, err := s.Tree.Lookup(place)
		if err != nil {
			return err
		}
		for ; ; place, _ = tree.Split(place) {
			seen, err := printOf(s.Layout, place, entry)
			if err != nil {
				return err
			}
			alike := known.byStamp[seen.Fingerprint]
			same := slices.IndexFunc(alike, func(k *api.Link) bool {
				return samePrint(k, seen) && (k.Source == "" || k.Source == source)
			})
			if name := s.Name(place); same >= 0 && name != "" && name != "/" && s.counts(name) {
				s.same[name] = alike[same]
			}
			if place == "" {
				return nil
			}
		}
	})
}
