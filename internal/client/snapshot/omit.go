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
	name     string
}

// Omit has every reader pass over what some patterns exclude, and over some places in the tree. It comes before any
// reading. overwritten is the folder that a restore is to overwrite, or "", and paths are what it restores there.
func (s *Snapshot) Omit(exclude, places []string, overwritten string, paths []string) error {
	if len(exclude)+len(places) == 0 {
		return nil
	}
	layout, err := s.Layout()
	if err != nil {
		return s.Finish(err)
	}
	rollback := source.Rollback{Folder: overwritten, Tree: s.reader}
	if overwritten != "" {
		if rollback.Selection, err = s.Select(paths...); err != nil {
			rollback.Selection = Selection{""} // the restore meets that error again
		}
	}
	patterns, err := source.NewExclusions(exclude, layout, rollback)
	if err != nil || s.ctx.Err() != nil {
		return s.Finish(err)
	}
	o := &Omission{patterns: patterns}
	for _, place := range slices.SortedFunc(slices.Values(places), tree.Compare) {
		if !o.places.Contains(place) {
			o.places = append(o.places, place)
		}
	}
	o.name, s.Omitted = fmt.Sprintf("%q %q", patterns, o.places), o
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
	return o != nil && path != "" && (o.patterns.Excludes(path, isFolder) || o.places.Contains(path))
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
