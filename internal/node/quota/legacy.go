package quota

import (
	"context"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
	"github.com/lockvault/lockvault/internal/stores/settings"
)

// Releases up to 0.5.0 kept the quotas in the map. A node goes by those until one change has made records of them all.
// The first site then takes them out of the map.

// convertedKey has a record once the map's quotas no longer count. It is not UTF-8, and so no pattern.
// That some record of the kind has been written proves nothing: a cancelled change writes too.
var convertedKey = []byte{0xff}

func converted(marker *record.Record) bool {
	values := marker.Values()
	return len(values) == 1 && len(values[0]) > 0
}

// markConverted belongs in every change that writes a quota, or an old map that turned up later would undo it.
func markConverted(tx *records.Tx) {
	if !converted(tx.Get(record.Quota, convertedKey)) {
		tx.Put(record.Quota, convertedKey, []byte{1})
	}
}

// Old reads the quotas that a map still has.
type Old struct {
	Settings *settings.Service
	last     atomic.Pointer[asRecords]
}

type asRecords struct {
	of    *site.Map
	state rsm.Reader
}

// Over returns a state, or the map's quotas as records if they have yet to be converted.
func (o *Old) Over(state rsm.Reader) rsm.Reader {
	m := o.Settings.Map()
	if len(m.Quotas) == 0 || converted(records.Get(state, record.Quota, convertedKey)) {
		return state
	}
	if last := o.last.Load(); last != nil && last.of == m {
		return last.state
	}
	delta, made := new(record.Delta), new(rsm.Mem)
	for _, q := range m.Quotas {
		delta.Records = append(delta.Records, record.Replace(nil, []byte(q.Sources), &record.Dot{Kind: uint32(record.Quota)}, valueOf(q.Bytes)))
	}
	records.Merge(made, delta)
	o.last.Store(&asRecords{m, made})
	return made
}

// convert comes before any other change to the quotas.
func (o *Old) convert(ctx context.Context, store *recordstore.Store) error {
	if len(o.Settings.Map().Quotas) == 0 {
		return nil
	}
	if err := o.Settings.Confirm(ctx); err != nil {
		return err
	}
	return store.Change(ctx, nil, func(tx *records.Tx) error {
		if converted(tx.Get(record.Quota, convertedKey)) {
			return nil
		}
		for _, q := range o.Settings.Map().Quotas {
			tx.Put(record.Quota, []byte(q.Sources), valueOf(q.Bytes))
		}
		markConverted(tx)
		return nil
	})
}

// Move takes the quotas out of the map.
func (a *Admin) Move() settings.Move {
	return settings.Move{
		Due:     func(m *site.Map) bool { return len(m.Quotas) > 0 },
		Convert: func(ctx context.Context) error { return a.Old.convert(ctx, a.Store) },
		Remove:  func(m *site.Map) { m.Quotas = nil },
	}
}
