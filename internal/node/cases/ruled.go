package cases

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A ruling names one backup by its ID, and follows it through its redacted copies. It says nothing of any other backup.
// In that backup, what is ruled out stays whatever else the case has learnt or included. Only the case's own paths outrank it.

// datedBackup narrows down the rulings that may be a backup's. Backups that commit together share one.
type datedBackup struct {
	source  string
	created int64
}

// ruledOn returns those of a backup's lookalikes that are included, and those that are ruled out.
func (in scope) ruledOn(b *catalog.Backup) (included, ruledOut []string) {
	for _, link := range in.rulings[datedBackup{b.Source, b.Created}] {
		var applies bool
		in.view(func(r rsm.Reader) { applies = isRulingOn(r, link, b) })
		switch {
		case applies && link.RuledOut:
			ruledOut = append(ruledOut, string(link.Path))
		case applies:
			included = append(included, string(link.Path))
		}
	}
	return included, ruledOut
}

// isRulingOn reports whether a ruling with a backup's source and date was made on that backup, or on one that it is a copy of.
func isRulingOn(r rsm.Reader, ruling *api.Link, b *catalog.Backup) bool {
	for raw := ruling.Origin; len(raw) == len(vault.BackupID{}); {
		id := vault.BackupID(raw)
		if id == b.ID() {
			return true
		}
		raw = catalog.GetTombstone(r, id).GetErasure().GetReplacement()
	}
	return false
}

// toAskAgain returns what a release up to 0.6.0 ruled out in some backup of this one's source and date. Such a ruling has no ID, so
// it settles nothing. It only keeps the path from being redacted until an officer has ruled on it again.
func (in scope) toAskAgain(b *catalog.Backup, included []string) (paths []string) {
	for _, link := range in.rulings[datedBackup{b.Source, b.Created}] {
		if len(link.Origin) == 0 && link.RuledOut && !slices.Contains(included, string(link.Path)) {
			paths = append(paths, string(link.Path))
		}
	}
	return paths
}

// notAbove leaves out the folders that hold any of some places. Of two rulings, the one on the narrower path counts.
func notAbove(folders, places []string) []string {
	return slices.DeleteFunc(slices.Clone(folders), func(folder string) bool {
		return slices.ContainsFunc(places, func(place string) bool { return place != folder && tree.Within(place, folder) })
	})
}

// sparing returns places that cover all that the given ones do, but for the spared ones and the folders on the way to those.
func sparing(l api.Layout, places, spared []string) (rest []string, _ error) {
	isSpared := func(place string) bool {
		return slices.ContainsFunc(spared, func(folder string) bool { return tree.Within(place, folder) })
	}
	for _, place := range places {
		if !overlaps(place, spared) {
			rest = append(rest, place)
			continue
		}
		if isSpared(place) {
			continue
		}
		for entry, err := range l.Tree.Under(place) {
			if err != nil {
				return nil, err
			}
			covered := len(rest) > 0 && tree.Within(entry.Path, rest[len(rest)-1])
			if !covered && !overlaps(entry.Path, spared) {
				rest = append(rest, entry.Path)
			}
		}
	}
	return rest, nil
}
