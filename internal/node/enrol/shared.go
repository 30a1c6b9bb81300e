package enrol

import (
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// SharedWrites returns a function that gives the writes among a node's records which the other site should have too.
// It leaves out the revocations that a site made alone: a site that lacks those is cut off, and not on old disks (R26).
func (r Revocations) SharedWrites() func() *record.Vector {
	type finding struct{ all, shared *record.Vector }
	var last atomic.Pointer[finding]
	return func() *record.Vector {
		state, found := r.Records(), last.Load()
		if all := records.VectorOf(state); found == nil || !found.all.Equal(all) {
			found = &finding{all, sharedWritesIn(state)}
			last.Store(found)
		}
		return found.shared
	}
}

func sharedWritesIn(state rsm.Reader) *record.Vector {
	var dots []*record.Dot
	for _, kind := range []record.Kind{record.Revocation, record.Suspension} {
		for one := range records.List(state, kind, nil) {
			for _, version := range one.Versions {
				if len(revocationIn(&record.Record{Versions: []*record.Version{version}}).GetMadeAlone()) == 0 {
					dots = append(dots, version.Dot)
				}
			}
		}
	}
	others := records.VectorOf(state).Only(func(kind record.Kind) bool { return kind != record.Revocation && kind != record.Suspension })
	return others.With(dots...)
}
