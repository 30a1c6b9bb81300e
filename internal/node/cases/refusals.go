package cases

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// auditingRefusals adds to the audit trail a change that was judged and refused, as a backup's home does.
// eventOf returns nil for a request whose refusal is not recorded.
func auditingRefusals[Request interface{ GetTicket() *api.Ticket }, Reply any](
	s *service, serve func(context.Context, *vault.Identity, Request) (Reply, error), eventOf func(Request) *catalog.Event,
) func(context.Context, *vault.Identity, Request) (Reply, error) {
	return func(ctx context.Context, from *vault.Identity, request Request) (Reply, error) {
		reply, err := serve(ctx, from, request)
		event := eventOf(request)
		if kind := vault.KindOf(err); err == nil || event == nil || kind != vault.Failed && kind != vault.Locked && kind != vault.NotFound {
			return reply, err
		}
		event.By, event.Refused = from.Name, err.Error()
		// Only a repeat of the very request, with the same answer, shares an entry.
		digest := sha256.Sum256(fmt.Appendf(nil, "%x %q %x %q %q %q %q", s.namingKey(), from.Serial, request.GetTicket().GetRequest(), event.Action, event.Source, event.Detail, event.Refused))
		if failed := s.Twin.Note(ctx, binary.BigEndian.Uint64(digest[:]), event); failed != nil {
			return reply, vault.NoEffect(failed)
		}
		return reply, err
	}
}

func holdEvent(change *api.SourceHoldChange) *catalog.Event {
	event := &catalog.Event{Action: "hold", Source: change.Sources, Detail: fmt.Sprintf("%q, on every backup: %s", change.Name, change.Reason)}
	if change.Release {
		event.Action = "release"
	}
	return event
}

func openingEvent(asked *api.Case) *catalog.Event {
	return &catalog.Event{Action: "case open", Detail: asked.Reference}
}

func closingEvent(change *api.CaseChange) *catalog.Event {
	if !change.Close {
		return nil
	}
	return &catalog.Event{Action: "case close", Detail: change.Reference}
}
