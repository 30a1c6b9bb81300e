package snapshot

import (
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Omission is what a reader leaves out of a backup. A folder goes with all that is in it, but the top itself stays.
// A nil one leaves nothing out.
type Omission struct {
	patterns *source.Exclusions
	places   Selection
	links    map[string]bool // in the destination: see linksToSpare
	name     string
}

// Omit has every reader pass over what some patterns exclude, and over some places in the tree. It comes before any
// reading. overwritten is the folder that a restore is to overwrite, or "".
func (s *Snapshot) Omit(exclude, places []string, overwritten string) error {
	if len(exclude)+len(places) == 0 {
		return nil
	}
	layout, err := s.Layout()
	if err != nil {
		return s.Finish(err)
	}
	patterns, err := source.NewExclusions(exclude, layout, overwritten)
	if err != nil {
		return err
	}
	links, err := s.linksToSpare(patterns)
	if err != nil {
		return err
	}
	o := &Omission{patterns: patterns, links: links}
	for _, place := range slices.SortedFunc(slices.Values(places), tree.Compare) {
		if !o.places.Contains(place) {
			o.places = append(o.places, place)
		}
	}
	o.name, s.Omitted = fmt.Sprintf("%q %q", patterns, o.places), o
	return nil
}

// linksToSpare returns the symlinks that excludes pass through and that the backup lacks, which are not to be deleted.
// It refuses a rollback that would replace one.
func (s *Snapshot) linksToSpare(patterns *source.Exclusions) (map[string]bool, error) {
	links, reader := map[string]bool{}, s.reader()
	for _, link := range patterns.Passages {
		if patterns.Excludes(link.Path, false) {
			continue
		}
		switch e, err := reader.Lookup(link.Path); {
		case vault.KindOf(err) == vault.NotFound && s.ctx.Err() == nil || vault.KindOf(err) == vault.Damaged:
			links[link.Path] = true
		case err != nil:
			return nil, s.Finish(err)
		case e.Kind != tree.Symlink || e.Target != link.Target:
			return nil, vault.Errorf(vault.Invalid, "nothing was restored, since the exclude %.200q passes through the "+
				"symlink %q, which differs in the backup: exclude the real path %q, or that symlink too",
				link.Exclude, link.Path, link.Real)
		}
	}
	return links, nil
}

// String differs between omissions that were asked for in different words.
func (o *Omission) String() string {
	if o == nil {
		return ""
	}
	return o.name
}

// Has reports whether a path is left out, by itself or with a folder above it.
func (o *Omission) Has(path string, isFolder bool) bool {
	return o != nil && path != "" && (o.patterns.Excludes(path, isFolder) || o.places.Contains(path) || o.links[path])
}

func (o *Omission) hasEntry(e *tree.Entry) bool { return o.Has(e.Path, e.Kind == tree.Dir) }

// nextKept is reader.Next for what is not left out.
func (s *Snapshot) nextKept(reader *tree.Reader) (*tree.Entry, error) {
	for {
		e, err := reader.Next()
		if err != nil || !s.Omitted.hasEntry(e) {
			return e, err
		}
		if e.Kind == tree.Dir {
			_ = reader.SkipTo(tree.After(e.Path)) // Next repeats its error
		}
	}
}

// Unmatched returns the patterns that have left nothing out so far.
func (o *Omission) Unmatched() []string {
	if o == nil {
		return nil
	}
	return o.patterns.Unmatched()
}

// EachFileAtOmittedPlaces gives visit the path of each selected entry that is not a folder, and that the places leave out.
func (s *Snapshot) EachFileAtOmittedPlaces(selection Selection, visit func(path string)) error {
	if s.Omitted == nil {
		return nil
	}
	reader := s.reader()
	for _, place := range s.Omitted.places {
		for e, err := range reader.Under(place) {
			if vault.KindOf(err) == vault.NotFound && s.ctx.Err() == nil || vault.KindOf(err) == vault.Damaged {
				break // the backup lacks it, or has lost it
			} else if err != nil {
				return err
			}
			if e.Kind != tree.Dir && selection.Contains(e.Path) {
				visit(e.Path)
			}
		}
	}
	return nil
}

// kept returns the part of a selection that is not left out.
func (s *Snapshot) kept(reader *tree.Reader, selection Selection) Selection {
	return slices.DeleteFunc(slices.Clone(selection), func(path string) bool {
		e, err := reader.Lookup(path) // the scan meets any error again
		return s.Omitted.Has(path, err == nil && e.Kind == tree.Dir)
	})
}
