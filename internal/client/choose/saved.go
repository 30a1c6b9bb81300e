package choose

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/base/vault"
)

var (
	mayHoldDate = lazyregexp.New(`\d{4}`)
	datedPart   = lazyregexp.New(`(?s)\d{4}(.*\d)?`)
	globPart    = lazyregexp.New(`(?s)[*?[{\\](.*[*?\]}\\])?`)
)

// saves reports whether a backup names what the filter asks for. It fails as Damaged if its key is lost, and it may.
func (s *survey) saves(l *Listing) (bool, error) {
	pattern := s.filter.Saved
	if s.passed[l.Series] {
		return false, nil
	}
	details, err := s.detailsOf(l)
	if vault.KindOf(err) == vault.Damaged {
		if sibling := s.siblingDetails(l); sibling != nil && !sibling.mayNameOnAnyDate(pattern) {
			s.passed[l.Series] = true
			return false, nil
		}
		return false, fmt.Errorf(`%w, and it may be the newest of %q: to take an earlier one, give the step an "at" before %s`,
			err, pattern, l.Created.UTC().Format(time.RFC3339))
	}
	if err != nil {
		return false, err
	}
	if !s.filter.isSavedBy(details) {
		s.passed[l.Series] = l.Series != 0 && details.standsForSeries() && !slices.ContainsFunc(details.Paths, mayHoldDate().MatchString)
		return false, nil
	}
	if !details.mayNameKeptTop || l.Files > 0 {
		return true, nil
	}
	// If a release up to 0.6.0 redacted every named path, it left the top in their place. Only the tree shows that.
	implied, err := s.reader.TopIsImplied(l)
	if implied {
		details.Paths = nil
	}
	return err == nil && !implied, err
}

// lineSaves is saves for a rival. A choice by what was saved needs nothing of a series that is lost.
func (s *survey) lineSaves(line *Line) (bool, error) {
	if s.filter.Saved == "" {
		return true, nil
	}
	saves, err := s.saves(line.Last)
	if vault.KindOf(err) != vault.Damaged {
		return saves, err
	}
	sibling := s.siblingDetails(line.Last)
	return sibling != nil && s.filter.isSavedBy(sibling), nil
}

func (s *survey) detailsOf(l *Listing) (_ *Details, err error) {
	if l.Details != nil {
		return l.Details, nil
	}
	if s.details[l] == nil {
		s.details[l], err = s.reader.Details(l)
	}
	return s.details[l], err
}

// siblingDetails tells what a backup whose key is lost has saved, by a whole one of its series. It returns nil if it finds none.
func (s *survey) siblingDetails(lost *Listing) *Details {
	for _, l := range slices.Backward(s.backups) {
		if l.Series == 0 || l.Series != lost.Series || l.ID == lost.ID {
			continue
		}
		details, err := s.detailsOf(l)
		if err == nil && details.standsForSeries() {
			return details
		}
		if err != nil && vault.KindOf(err) != vault.Damaged {
			break
		}
	}
	return nil
}

// standsForSeries reports whether the names in the rest of its series differ only by their dates, and by what redactions have taken.
func (d *Details) standsForSeries() bool { return !d.mayBeRedacted && len(d.Paths) > 0 && d.key == "" }

// mayNameOnAnyDate is Names for the same paths with other dates. It goes by the fixed text at each end.
func (d *Details) mayNameOnAnyDate(pattern string) bool {
	wanted := globPart().Split(pattern, -1)
	wantedHead, wantedTail := wanted[0], wanted[len(wanted)-1]
	return Names(d, pattern) || slices.ContainsFunc(d.Paths, func(path string) bool {
		ends := datedPart().Split(path, -1)
		head, tail := ends[0], ends[len(ends)-1]
		sameHead := strings.HasPrefix(head, wantedHead) || strings.HasPrefix(wantedHead, head)
		sameTail := strings.HasSuffix(tail, wantedTail) || strings.HasSuffix(wantedTail, tail)
		return len(ends) > 1 && sameHead && sameTail
	})
}
