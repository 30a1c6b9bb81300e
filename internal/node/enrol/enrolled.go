package enrol

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// DateOf returns when a caller got its credential, in Unix milliseconds, by the state of cell 0. A renewal does not move it.
// It is the date of the token for a machine that enrolled below level 4.
func DateOf(state rsm.Reader, id *vault.Identity) int64 {
	record := new(api.Credential)
	if stored := state.Get(recordKey(id.Serial)); stored == nil || decode(stored, record) != nil {
		return id.Made
	}
	return max(id.Made, record.Enrolled)
}

// LastDate returns the latest DateOf among all credentials, up to a limit.
func LastDate(state rsm.Reader, limit int64) (last int64) {
	for _, stored := range state.Scan(recordKey(""), runningKey("")) {
		record := new(api.Credential)
		if decode(stored, record) != nil {
			continue
		}
		if date := max(record.Made, record.Enrolled); date <= limit {
			last = max(last, date)
		}
	}
	return last
}
