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

func IsRecord(request wire.Message) bool { return isOp(request, opRecord) }

func IsNudge(request wire.Message) bool { return isOp(request, opNudge) }

func isOp(request wire.Message, o op) bool {
	rows, _ := request.(*Rows)
	return op(rows.GetOp()) == o
}

func (s *Service) EntriesWithStandby() int64 {
	return s.store.entries.Load() + s.standby.store.entries.Load()
}

// Compare does now what is otherwise done each day.
func (s *Service) Compare() {
	for _, index := range s.withStandby() {
		index.checkUp(context.Background(), s.clock.Now().Add(-checkupInterval).UnixMilli())
	}
}
