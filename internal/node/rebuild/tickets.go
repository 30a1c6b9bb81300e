package rebuild

import (
	"context"
	"math/rand/v2"

	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// voidTickets ends all requests from before the cell started, ahead of its first answer: it may have forgotten their refusals (R18).
func (st *starter) voidTickets(ctx context.Context) error {
	if st.voided {
		return nil
	}
	_, err := st.Log.Propose(ctx, rsm.Requests, requests.ToVoid(rand.Uint64()))
	st.voided = err == nil
	return err
}
