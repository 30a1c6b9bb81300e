package index

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A hub stands between the uploads and the owners of up to site.CellsPerHub cells at its site, so that an upload makes
// one call where it would make one for each owner. It keeps nothing that matters, and any node can act as one.

var hubMethod = wire.NewMethod[Rows, Answers]("index.hub", vault.RoleNode, wire.AnyMember)

type hub struct {
	offers           *offers
	lookups, records *rounds
	// How long other hubs take to answer this node.
	usualLookup usualTime
	usualOffer  [vault.Sites]usualTime
}

func (s *Service) newHub() *hub {
	return &hub{
		offers:  newOffers(),
		lookups: s.newRounds(opLookup, lookupBudget, s.chargeLookups, s.askOwners),
		records: s.newRounds(opRecord, recordBudget, s.chargeRecords, s.tellOwners),
	}
}

func (s *Service) serveHub(ctx context.Context, from *vault.Identity, request *Rows) (*Answers, error) {
	o, err := opOf(request)
	if err != nil {
		return nil, err
	}
	h, rows, reply := s.hub, request.Rows, &Answers{}
	switch o {
	case opLookup:
		reply.Answers = h.lookUp(ctx, rows)
	case opAdd, opReplace:
		if from.Site == s.here() { // the other site's owners have the same entries, so only one site reads them
			h.lookUp(ctx, h.offers.unknown(o, rows))
		}
		reply.Answers = h.offers.offer(o, rows)
	case opRecord:
		h.offers.record(rows)
		reply.Answers = h.records.do(ctx, rows)
	case opDrop:
		h.offers.forget(rows)
	default:
		return nil, vault.Errorf(vault.Invalid, "index operation %d is not for a hub", o)
	}
	if s.life.Err() != nil { // the next hub may reach the owners
		return nil, errClosed
	}
	return reply, nil
}

func (h *hub) lookUp(ctx context.Context, ids []byte) answers {
	out, rest := h.offers.lookUp(ids)
	if got := h.lookups.do(ctx, rest.rows); got != nil {
		h.offers.note(rest.rows, got)
		rest.spread(got, out, answerBytes)
	}
	return out
}

// askHubs returns a site's answers to lookups or offers.
func (s *Service) askHubs(ctx context.Context, at vault.Site, o op, rows []byte) answers {
	return s.callHubs(ctx, at, o, rows, answerBytes)
}

// callHubs sends up to maxRows rows to their hubs at a site. It returns width bytes for each, which are zero without an answer.
func (s *Service) callHubs(ctx context.Context, at vault.Site, o op, rows []byte, width int) []byte {
	l := s.layout()
	shares := make([]share, len(l.hubs))
	for i, row := range o.each(rows) {
		sh := &shares[l.hubOf[partitionOf(row)]]
		if sh.rows == nil {
			*sh = newShare(evenShare(len(rows)/len(row), len(shares)), len(row))
		}
		sh.add(row, i)
	}
	out := make([]byte, len(rows)/o.rowBytes()*width)
	var all sync.WaitGroup
	for i, sh := range shares {
		if sh.rows == nil {
			continue
		}
		all.Go(func() {
			reply, _ := hubMethod.Call(ctx, s.hubAmong(l.hubs[i][at], at, o), &Rows{Op: uint32(o), Rows: sh.rows})
			sh.spread(reply.GetAnswers(), out, width)
		})
	}
	all.Wait()
	return out
}

// hubAmong reaches the first of the candidates that answers. At its own site, this node is the last resort.
// A record goes to the one least likely to fail with this node, since only those two hold it until the owners do.
func (s *Service) hubAmong(candidates []vault.NodeID, at vault.Site, o op) wire.Caller {
	if self, m := s.peers.Self(), s.peers.Map(); at == self.SiteID() {
		candidates = slices.Concat(candidates, []vault.NodeID{self.NodeID()})
		if o == opRecord {
			slices.SortStableFunc(candidates, func(a, b vault.NodeID) int {
				return cmp.Compare(sharedFate(self, m.Node(a)), sharedFate(self, m.Node(b)))
			})
		}
	}
	callers := make([]wire.Caller, len(candidates))
	for i, id := range candidates {
		callers[i] = s.peers.Node(id)
	}
	return wire.Failover(callers...)
}

// sharedFate counts the ways in which two nodes of a site can fail together.
func sharedFate(a, b *site.Node) (ways int) {
	for _, shared := range []bool{a.GetId() == b.GetId(), a.GetCell() == b.GetCell(), a.GetRack() == b.GetRack()} {
		if shared {
			ways++
		}
	}
	return ways
}

// forget makes a site's hubs ask the owners again about pairs that no longer win.
func (s *Service) forget(ctx context.Context, at vault.Site, rows []byte) {
	for part := range slices.Chunk(rows, maxRows*pairBytes) {
		s.callHubs(ctx, at, opDrop, part, 0)
	}
}

// atBothSites runs do for each site at once.
func atBothSites[T any](do func(vault.Site) T) (results [vault.Sites]T) {
	var other sync.WaitGroup
	other.Go(func() { results[1] = do(1) })
	results[0] = do(0)
	other.Wait()
	return results
}
