package objects

import (
	"bytes"
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// The twin destroys an object's key as it logs the erasure, and cannot tell the object's name from then on. If the home
// goes away before it has said that the erasure stands, the twin must refuse to answer for that name (R6). All that it
// has is a short hash, which other names share. So the home opens the manifests beforehand, and the erasure lists the
// older objects that only look alike. A search that finds one of those knows that the erased object had another name.

// An erasure lists the newest few objects of each hash, since one version clears its whole name.
const maxOtherNames, otherNamesPerHash = 1024, 16

// otherNames returns catalog.Intent.OtherNames. It leaves out what it cannot open, for which the twin then refuses to answer.
func (s *Service) otherNames(ctx context.Context, b *catalog.Backup) (ids []byte) {
	alike := s.lookalikes(b)
	if len(alike) == 0 {
		return nil
	}
	manifest, err := s.Keys.StartRead(b).Manifest(ctx)
	if err != nil {
		return nil
	}
	name := manifest.Object.Name()
	hash := s.Keys.NameHash(b.Source, name)
	for _, other := range alike {
		if hash.Fits(other) {
			theirs, err := s.Keys.StartRead(other).Manifest(ctx)
			if err != nil || bytes.Equal(theirs.Object.Name(), name) {
				continue
			}
		}
		ids = append(ids, other.Id...)
	}
	return ids
}

func (s *Service) lookalikes(b *catalog.Backup) (alike []*catalog.Backup) {
	state, release := s.Log.Snapshot()
	defer release()
	for _, id := range catalog.OlderLookalikes(state, b, otherNamesPerHash) {
		if other := catalog.GetBackup(state, id); other.Object != nil && len(alike) < maxOtherNames {
			alike = append(alike, other.CloneVT())
		}
	}
	return alike
}

// doubts are the rows of the removals in doubt that a search has yet to rule out.
type doubts []*catalog.Backup

// clearBy rules out those that had another name than a version which the search has found.
func (d *doubts) clearBy(version *catalog.Backup) {
	*d = slices.DeleteFunc(*d, func(row *catalog.Backup) bool { return row.HadOtherName(version.ID()) })
}

// after fails if any of them is later than a position. nil is before all.
func (d *doubts) after(position []byte) error {
	for _, row := range *d {
		if bytes.Compare(row.Position(), position) == newer {
			return vault.Errorf(vault.Unavailable,
				"backup %s may be a version of that key: this site has removed it, and has yet to hear that the other has", row.ID())
		}
	}
	return nil
}
