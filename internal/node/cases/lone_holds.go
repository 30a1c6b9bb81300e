package cases

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// keptTakenOver is how many lone holds the map remembers. A cell that slept through more may place a released one again.
const keptTakenOver = catalog.MaxLoneHolds

// takeOverLoneHolds puts the cell's lone holds on sources into the map, and ends them once every cell has that (R26).
// Each cell does so for itself, and the map names those that it has taken, so none is placed again after its release.
func (s *service) takeOverLoneHolds(ctx context.Context) error {
	var lone []*catalog.LoneHold
	s.Log.View(func(r rsm.Reader) { lone = catalog.GetLoneHolds(r) })
	lone = slices.DeleteFunc(lone, func(h *catalog.LoneHold) bool { return len(h.Backup) > 0 })
	if len(lone) == 0 || s.Twin.TwinAway(ctx) {
		return nil
	}
	if err := s.spreadHolds(ctx, s.Peers.Map()); err != nil { // or each try would change the map in vain
		return err
	}
	request := requests.Own()
	latest, err := s.UpdateMap(ctx, request, func(m *site.Map) error {
		list, err := s.unsealHolds(holdsIn(m))
		if err != nil {
			return err
		}
		request.Events = list.takeOver(lone)
		return s.putHolds(m, list)
	})
	if err != nil {
		return err
	}
	if err := s.spreadHolds(ctx, latest); err != nil {
		return err
	}
	return s.Twin.EndLoneHolds(ctx, lone)
}

// takeOver returns the audit entries of the holds that it has added.
func (l *HoldList) takeOver(lone []*catalog.LoneHold) (events []*catalog.Event) {
	for _, h := range lone {
		if slices.Contains(l.TakenOver, h.Digest()) {
			continue
		}
		l.TakenOver = append(l.TakenOver, h.Digest())
		if !catalog.StandsAmong(h.Hold, l.Holds) {
			event := holdEvent(&api.SourceHoldChange{Sources: h.Hold.Sources, Name: h.Hold.Name, Reason: h.Hold.Reason})
			event.Date, event.By = h.Hold.Placed, h.Hold.PlacedBy
			l.Holds, events = append(l.Holds, h.Hold), append(events, event)
		}
	}
	l.TakenOver = l.TakenOver[max(len(l.TakenOver)-keptTakenOver, 0):]
	return events
}
