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
	top      string
	patterns *source.Patterns
	places   Selection
	name     string
}

// Omit has Entries pass over what some patterns exclude, as they would from a backup, and over some places in the tree.
// It comes before any reading.
func (s *Snapshot) Omit(exclude []string, places []string) error {
	if len(exclude)+len(places) == 0 {
		return nil
	}
	patterns, err := source.ParsePatterns(exclude)
	if err != nil {
		return err
	}
	origin := s.Manifest.Origin()
	o := &Omission{top: "/" + origin.Top, patterns: patterns}
	if origin.Windows {
		o.top = origin.Top
	}
	for _, place := range slices.SortedFunc(slices.Values(places), tree.Compare) {
		if !o.places.Contains(place) {
			o.places = append(o.places, place)
		}
	}
	o.name, s.Omitted = fmt.Sprintf("%q %q", exclude, o.places), o
	return nil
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
	for ; o != nil && path != ""; isFolder = true {
		if asFile, asFolder := o.patterns.Match(o.top, path); o.places.Contains(path) || isFolder && asFolder || !isFolder && asFile {
			return true
		}
		path, _ = tree.Split(path)
	}
	return false
}

// FilesAtOmittedPlaces counts the selected entries that are not folders, and that the places leave out.
func (s *Snapshot) FilesAtOmittedPlaces(selection Selection) (files uint64, _ error) {
	if s.Omitted == nil {
		return 0, nil
	}
	reader := s.reader()
	for _, place := range s.Omitted.places {
		for e, err := range reader.Under(place) {
			if vault.KindOf(err) == vault.NotFound && s.ctx.Err() == nil || vault.KindOf(err) == vault.Damaged {
				break // the backup lacks it, or has lost it
			} else if err != nil {
				return 0, err
			}
			if e.Kind != tree.Dir && selection.Contains(e.Path) {
				files++
			}
		}
	}
	return files, nil
}

// kept returns the part of a selection that is not left out.
func (s *Snapshot) kept(reader *tree.Reader, selection Selection) Selection {
	return slices.DeleteFunc(slices.Clone(selection), func(path string) bool {
		e, err := reader.Lookup(path) // the scan meets any error again
		return s.Omitted.Has(path, err == nil && e.Kind == tree.Dir)
	})
}
