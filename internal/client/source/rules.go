package source

import "github.com/lockvault/lockvault/internal/protocol/api"

// currentRules is api.Coverage.Rules as this program records it.
const currentRules = 3

// Trusts reports whether an earlier backup's stamps are as good a proof as this one's will be.
func (r *Review) Trusts(earlier *api.Coverage) bool {
	return earlier.GetRules() >= currentRules && (r.disk.IgnoreInode || !earlier.IgnoredInodes)
}
