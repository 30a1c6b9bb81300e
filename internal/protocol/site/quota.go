package site

import "github.com/lockvault/lockvault/internal/formats/policy"

// QuotaOf returns the source's own quota, or else that of the longest pattern that stands for it, or 0.
func (m *Map) QuotaOf(source string) (bytes uint64) {
	longest := 0
	for _, q := range m.Quotas {
		if q.Sources == source {
			return q.Bytes
		}
		if len(q.Sources) > longest && policy.Matches([]string{q.Sources}, source) {
			longest, bytes = len(q.Sources), q.Bytes
		}
	}
	return bytes
}
