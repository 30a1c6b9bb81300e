package index

import (
	"context"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// AwaitRecords returns once what this node has published has reached its owners, or has failed to.
func (s *Service) AwaitRecords(ctx context.Context) { s.unsettled.awaitAll(ctx) }

// ForgetOffers does what time does to a hub's memory.
func (s *Service) ForgetOffers() {
	s.hub.offers.inTurn(s.hub.offers.age)
	s.hub.offers.inTurn(s.hub.offers.age)
}

func IsOffer(request wire.Message) bool { return isOp(request, opAdd) }

func isOp(request wire.Message, o op) bool {
	rows, _ := request.(*Rows)
	return op(rows.GetOp()) == o
}
