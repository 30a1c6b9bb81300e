package enrol

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// CameAfter reports whether a caller got its credential after a request for a run was made, by the state of cell 0. A renewal does not count.
// The dates cover what the order cannot: a credential from the secrets file, and a request that the sites had yet to share.
func CameAfter(state rsm.Reader, id *vault.Identity, run *api.RunRequest) bool {
	credential := new(api.Credential)
	if stored := state.Get(recordKey(id.Serial)); stored == nil || decode(stored, credential) != nil {
		return id.Made > run.Made
	}
	return credential.LastRequest >= run.Order || max(id.Made, credential.Enrolled) > run.Made
}

// enrols reports whether a command gives a credential its key at level 4, and is no copy of what the other site has long had.
func (c *Command) enrols(stored []byte, merged *api.Credential) bool {
	earlier := new(api.Credential)
	return merged.Enrolled != 0 && !c.Copied && !c.Meets && (stored == nil || decode(stored, earlier) == nil && len(earlier.PublicKey) == 0)
}

// lastRequestIn returns the greatest order of a request for a run. A credential that notes it comes after them all, whatever the clocks say.
func lastRequestIn(state rsm.Reader) (last uint64) {
	for r := range records.List(state, record.RunRequest, nil) {
		for _, value := range r.Values() {
			if run := new(api.RunRequest); run.UnmarshalVT(value) == nil {
				last = max(last, run.Order)
			}
		}
	}
	return last
}

// LastDate returns the latest date on which any credential was made or enrolled, up to a limit.
func LastDate(state rsm.Reader, limit int64) (last int64) {
	for _, stored := range state.Scan(recordKey(firstSerial), runningKey("")) {
		credential := new(api.Credential)
		if decode(stored, credential) != nil {
			continue
		}
		if date := max(credential.Made, credential.Enrolled); date <= limit {
			last = max(last, date)
		}
	}
	return last
}
