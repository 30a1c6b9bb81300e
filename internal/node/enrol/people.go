package enrol

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// watchedPrefix starts the keys that list the few records which are officers', or were made from the secrets file.
var watchedPrefix = []byte{byte(rsm.Enrol), 0x7f, 'w'}

func watchedKey(serial string) []byte { return append(slices.Clip(watchedPrefix), serial...) }

func isWatched(r *api.Credential) bool { return isOfficer(r) || r.Met != 0 }

// isOfficer reports whether anyone has ever held a credential with the compliance role. An unspent token is none.
func isOfficer(r *api.Credential) bool {
	id := identityOf(r)
	id.Expires = r.Expires
	return id.Has(vault.RoleCompliance) && !id.ActsAlone() && hasKey(r)
}

// recordIn returns the record of a serial, or nil.
func recordIn(state rsm.Reader, serial string) *api.Credential {
	if !maybeSerial(serial) {
		return nil
	}
	record := new(api.Credential)
	if stored := state.Get(recordKey(serial)); stored == nil || decode(stored, record) != nil {
		return nil
	}
	return record
}

// scan reads the whole registry.
func scan(state rsm.Reader, wanted func(*api.Credential) bool) (found []*api.Credential) {
	for _, stored := range state.Scan(recordKey(firstSerial), runningKey("")) {
		if record := new(api.Credential); decode(stored, record) == nil && wanted(record) {
			found = append(found, record)
		}
	}
	return found
}

// checkFirstOfficer refuses records that would leave the cluster with more than one officer's credential.
func checkFirstOfficer(state rsm.Reader, records []*api.Credential) error {
	serials := map[string]bool{}
	for _, record := range append(scan(state, isOfficer), records...) {
		if isOfficer(record) {
			serials[record.Serial] = true
		}
	}
	if len(serials) > 1 {
		return vault.Errorf(vault.Denied, "only the first officer needs no approval: make one, and repeat this for the others")
	}
	return nil
}

func watchedIn(state rsm.Reader) (watched []*api.Credential) {
	for key := range rsm.ScanPrefix(state, watchedPrefix) {
		if record := recordIn(state, string(key[len(watchedPrefix):])); record != nil {
			watched = append(watched, record)
		}
	}
	return watched
}

// People says who is who, from a state of cell 0 that is up to date. The registry drops no record, so it has the revoked too.
type People struct {
	// Kept returns the node's own copy of the keyed records.
	Kept func() rsm.Reader

	once pace.Once
	// early has the officers that releases up to 0.5.0 recorded, which are not listed as watched.
	early []*api.Credential
}

// Officers returns the names that have ever had the compliance role.
func (p *People) Officers(state rsm.Reader) (names []string) {
	p.once.Do(func() { p.early = scan(state, isOfficer) })
	names = append(recordedOfficers(state), recordedOfficers(p.Kept())...)
	for _, record := range append(watchedIn(state), p.early...) {
		if isOfficer(record) {
			names = append(names, record.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
