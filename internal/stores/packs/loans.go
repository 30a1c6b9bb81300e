package packs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// A survivor may prove to have rot only after its twin was replaced. The replaced nodes can then be started as lenders.
// Each keeps telling the survivor where it is, and reads chunks for it by its own old directory. A ref's bytes never
// change, so that is safe however old they are. They give nothing else (R8).

const (
	offerEvery = 5 * time.Second
	offerLife  = 6 * offerEvery
)

var (
	offerLoanMethod = wire.NewMethod[site.Node, api.Empty]("packs.offer-loan", vault.RoleNode, wire.AnyStage|wire.FromRetired)
	loanMethod      = wire.NewMethod[ReadRequest, ReadReply]("packs.loan", vault.RoleNode, wire.Lent)
)

// Lend makes a replaced node a lender, until ctx ends. It logs when the survivor ceases to take its offers, and why.
func (s *Service) Lend(ctx context.Context) {
	for live, taken := true, true; live; live = pace.Tick(ctx, offerEvery) {
		err := s.offerLoan(ctx)
		if err != nil && taken && ctx.Err() == nil {
			s.config.Logger.Warn("the other site takes no loan. If the master secret has been changed since this node "+
				"was replaced, make its config again with lockvault node config FILE --lend", "error", err)
		}
		taken = err == nil
	}
}

// offerLoan fails unless a node of the survivor has taken the offer. It then returns each node's error.
func (s *Service) offerLoan(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, offerEvery)
	defer cancel()
	var all sync.WaitGroup
	survivors := s.config.Lenders.Map().Members(s.self.SiteID().Other(), s.self.CellID())
	outcomes := make([]error, len(survivors))
	for i, n := range survivors {
		all.Go(func() { _, outcomes[i] = offerLoanMethod.Call(ctx, s.config.Lenders.Node(n.NodeID()), s.self) })
	}
	all.Wait()
	if slices.Contains(outcomes, nil) {
		return nil
	}
	return errors.Join(outcomes...)
}

// loanOffer is a lender's last word.
type loanOffer struct {
	lender *site.Node
	heard  time.Time
}

// serveOfferLoan passes a lender's own word on, since its old map may lack some of this cell's nodes.
func (s *Service) serveOfferLoan(ctx context.Context, from *vault.Identity, lender *site.Node) (*api.Empty, error) {
	s.offers.Store(lender.Id, loanOffer{lender.CloneVT(), time.Now()})
	if from.Site != s.self.SiteID() {
		var all sync.WaitGroup
		for _, n := range s.config.Peers.Members() {
			all.Go(func() { _, _ = offerLoanMethod.Call(ctx, s.config.Peers.Node(n.NodeID()), lender) }) // it is repeated anyway
		}
		all.Wait()
	}
	return new(api.Empty), nil
}

// serveLoan reads once, with no barrier, since a lender's log does not run.
func (s *Service) serveLoan(ctx context.Context, _ *vault.Identity, request *ReadRequest) (*ReadReply, error) {
	refs, err := vault.ParseRefs(request.Refs)
	if err != nil {
		return nil, err
	}
	refs = refs[:min(len(refs), maxRemoteRefs)]
	var wants []*shard.Want
	for id, slots := range refset.Of(refs...) {
		wants = append(wants, &shard.Want{Pack: id, Slots: slots})
	}
	if _, err := s.FetchOnce(ctx, wants, SlotsAsked(wants), shard.Enough); err != nil {
		return nil, err
	}
	found := map[vault.Ref]pack.Chunk{}
	for _, w := range wants {
		w.Shards.Join(func(slot uint16, chunk pack.Chunk) { found[vault.Ref{Pack: w.Pack, Slot: slot}] = chunk })
	}
	var chunks []pack.Chunk
	for _, ref := range refs {
		chunks = append(chunks, found[ref])
	}
	reply := new(ReadReply)
	reply.fill(chunks)
	return reply, nil
}

// borrow adds to the found chunks those of the sought slots that lenders give. Mostly there are no lenders.
func (s *Service) borrow(ctx context.Context, id vault.PackID, sought refset.Slots, found map[uint16]pack.Chunk) {
	for key, value := range s.offers.Range {
		offer, absent := value.(loanOffer), absentFrom(found, sought)
		if absent.Empty() {
			return
		}
		if time.Since(offer.heard) > offerLife {
			s.offers.CompareAndDelete(key, value)
			continue
		}
		lender, done := s.config.Dial(offer.lender)
		asking, cancel := context.WithTimeout(ctx, site.CallTimeout)
		chunks, _ := readFrom(asking, nil, loanMethod, lender, s.self.CellID(), s.RefsOf(id, absent), Background) // the next one may answer
		cancel()
		done()
		for i, slot := range slices.Collect(absent.All())[:len(chunks)] {
			found[slot] = chunks[i]
		}
	}
}

func absentFrom(found map[uint16]pack.Chunk, sought refset.Slots) (absent refset.Slots) {
	for slot := range sought.All() {
		if found[slot].Sealed == nil {
			absent = absent.With(slot)
		}
	}
	return absent
}
