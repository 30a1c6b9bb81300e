package rebuild

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The actions under which an operator's word is audited.
const (
	acceptOldAction   = "accept-old"
	startAfreshAction = "start-afresh"
)

// maxSavedAsked bounds the backups that one client says it has saved.
const maxSavedAsked = 4

// forgottenAmong returns one of a client's acknowledged backups that the log has no record of, unless an operator has given it up.
func forgottenAmong(r rsm.Reader, notes []*api.Saved) ([]byte, error) {
	if len(notes) > maxSavedAsked {
		return nil, vault.Errorf(vault.Invalid, "a node is asked about at most %d saved backups", maxSavedAsked)
	}
	for _, note := range notes {
		id, err := vault.ID16[vault.BackupID](note.GetBackup())
		if err != nil {
			return nil, err
		}
		if !catalog.WasFiled(r, id) && !acceptedSince(r, note.Created) {
			return id[:], nil
		}
	}
	return nil, nil
}

// acceptedSince reports whether an operator has accepted this history since a date. A word that is still in force needs no clock,
// since nothing is committed under it. An earlier one is found in the trails, which outlast the replacement of either site.
func acceptedSince(r rsm.Reader, date int64) bool {
	if hasPardon(r) {
		return true
	}
	for origin := range vault.Site(vault.Sites) {
		length, _ := catalog.TrailEnd(r, origin)
		for entry := range catalog.Trail(r, origin, length-min(length, furthestBack)) {
			event := new(catalog.Event)
			if event.UnmarshalVTUnsafe(entry) != nil || event.Date < date {
				continue
			}
			if event.Action == acceptOldAction || event.Action == startAfreshAction {
				return true
			}
		}
	}
	return false
}
