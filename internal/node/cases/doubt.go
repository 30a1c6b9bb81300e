package cases

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup that may hold a case's files, where the paths do not lead, keeps the case open. Only a person redacts it.

// doubt returns a finding for such a backup, or nil.
func (s *service) doubt(
	ctx context.Context, in scope, b *catalog.Backup, manifest *api.Manifest, l api.Layout, held holding, request *api.SearchRequest,
) (*api.Finding, error) {
	if len(held.places) > 0 && !request.GetElsewhere() && !request.GetSurvey() {
		return nil, nil
	}
	finding, err := in.misplaced(b, manifest, l, held, request.GetElsewhere())
	if finding != nil || err != nil || len(held.places) > 0 || request.GetElsewhere() {
		return finding, err
	}
	return in.lookalikes(ctx, s.searcher, l, b)
}

// misplaced returns a finding for a backup in which the paths may lead to the wrong place, or nil.
func (in scope) misplaced(b *catalog.Backup, manifest *api.Manifest, l api.Layout, held holding, onlyByTop bool) (*api.Finding, error) {
	heldAs, err := in.heldElsewhere(l, b.Source, held)
	if heldAs != "" {
		return &api.Finding{HeldAs: []byte(heldAs), Unreadable: fmt.Sprintf("its top is another folder, under which it holds %q: redact that path", heldAs)}, nil
	} else if err != nil || len(held.places) > 0 || onlyByTop {
		return nil, err
	}
	if finding, err := in.behindSymlink(manifest, l, b.Source); finding != nil || err != nil {
		return finding, err
	}
	if lost, err := in.cannotPlace(b, manifest, l); !lost || err != nil {
		return nil, err
	}
	return &api.Finding{Unreadable: "an earlier redaction dropped its record of where its files lay, so absolute paths cannot be looked for in it"}, nil
}

// heldElsewhere returns the absolute path of what a relative one would have named under another top, if the paths miss it.
func (in scope) heldElsewhere(l api.Layout, source string, held holding) (string, error) {
	for _, path := range in.paths {
		// Where an earlier backup has shown the path to lie below this very top, it has no other reading.
		if strings.HasPrefix(l.Native(path), "/") || slices.Contains(held.paths, path) || slices.Contains(in.led[source], l.Name(path)) {
			continue
		}
		for absolute := range l.Readings(l.Native(path)) {
			places, err := l.PlacesOf(absolute)
			if err != nil {
				return "", err
			}
			for _, place := range places {
				if slices.ContainsFunc(held.places, func(given string) bool { return tree.Within(place, given) }) {
					continue
				}
				if entry, err := l.Entry(place); err != nil {
					return "", err
				} else if entry != nil {
					return absolute, nil
				}
			}
		}
	}
	return "", nil
}

// behindSymlink returns a finding for a backup that may have been named through a symlink to the files, and does not say so.
func (in scope) behindSymlink(manifest *api.Manifest, l api.Layout, source string) (*api.Finding, error) {
	if record := manifest.GetCoverage().GetSymlinks(); record != nil {
		folder := api.Slashed(record.MoreUnder)
		if record.More && slices.ContainsFunc(slices.Concat(in.paths, in.led[source]), func(path string) bool {
			return strings.HasPrefix(path, "/") && overlaps(l.Fold(l.Real(path)), []string{l.Fold(folder)})
		}) {
			return &api.Finding{Unreadable: fmt.Sprintf("it was named through more symlinks into %q than it had room to record", folder+"/")}, nil
		}
		return nil, nil
	}
	for _, alias := range in.aliases[source] {
		way, err := l.Follow(string(alias.Path))
		if err != nil {
			return nil, err
		} else if len(way.Places) == 0 {
			continue
		}
		if inodes, err := l.Landmarks(string(alias.Path)); err != nil {
			return nil, err
		} else if slices.Contains(inodes, alias.Inode) {
			return &api.Finding{HeldAs: alias.Path, Unreadable: fmt.Sprintf(
				"it holds %q, which a later backup shows to lead to the files through a symlink: if it did so then, redact that path", alias.Path)}, nil
		}
	}
	return nil, nil
}

// cannotPlace reports whether a backup is a redacted copy that has lost its origin, as one by 0.4.0 or before may have, and
// may hold an absolute path. One with no record of what it left out may never have had an origin: there, the path's end must show.
func (in scope) cannotPlace(b *catalog.Backup, manifest *api.Manifest, l api.Layout) (bool, error) {
	if b.Replaces == nil || b.Files == 0 || len(manifest.Paths) > 0 {
		return false, nil
	}
	for _, path := range in.paths {
		end, more := strings.CutPrefix(path, "/")
		if more && manifest.Coverage != nil {
			return true, nil
		}
		for ; more; _, end, more = strings.Cut(end, "/") {
			if entry, err := l.Entry(end); entry != nil || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}
