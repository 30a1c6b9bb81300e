package settings

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Maps of 0.5.0 hold quotas. Nothing edits them now, but its log may have a merge of two, which must replay as it did.

// quotaPart is the part under which a lineage lists the edits to a quota.
func quotaPart(sources string) uint32 {
	return policiesPart + 1 + crc32.ChecksumIEEE([]byte(sources))%4096
}

// quotas takes the larger of two for one pattern, or none if one was removed, which refuses no backup that either would take.
func (p parted) quotas() (all []*site.Quota) {
	for _, both := range pairs(p.a.Quotas, p.b.Quotas, (*site.Quota).GetSources) {
		a, b := p.takes(quotaPart(both.name))
		if kept := both.kept(a, b); len(kept) == 2 || len(kept) == 1 && a != b {
			all = append(all, slices.MaxFunc(kept, func(a, b *site.Quota) int { return cmp.Compare(a.Bytes, b.Bytes) }))
		}
	}
	return all
}
