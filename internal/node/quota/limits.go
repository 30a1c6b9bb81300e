package quota

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Limits returns a node's copy of the records, from which the quotas are read.
type Limits func() rsm.Reader

// Of returns the source's own quota, or else that of the longest pattern that stands for it, or 0.
func (l Limits) Of(source string) uint64 {
	state := l()
	if records.None(state, record.Quota) {
		return 0
	}
	limit := limitIn(records.Get(state, record.Quota, []byte(source)))
	for end := len(source); limit == 0 && end >= 0; end-- {
		limit = limitIn(records.Get(state, record.Quota, []byte(source[:end]+"*")))
	}
	return limit
}

func all(state rsm.Reader) (quotas []*site.Quota) {
	for r := range records.List(state, record.Quota, nil) {
		if limit := limitIn(r); limit > 0 {
			quotas = append(quotas, &site.Quota{Sources: string(r.Key), Bytes: limit})
		}
	}
	return quotas
}

// limitIn takes the largest of a record's values, or none if one is a removal. That refuses no backup which any would take.
func limitIn(r *record.Record) uint64 {
	values := r.Values()
	if len(values) == 0 || slices.ContainsFunc(values, func(value []byte) bool { return len(value) != 8 }) {
		return 0
	}
	return binary.BigEndian.Uint64(slices.MaxFunc(values, bytes.Compare))
}

func valueOf(limit uint64) []byte {
	if limit == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, limit)
}
