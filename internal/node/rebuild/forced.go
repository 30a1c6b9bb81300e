package rebuild

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/lockvault/lockvault/internal/log/catalog"
)

const forcedAction = "forced-start"

// noteForced comes before this node first serves. It records the operator's word if this node was given it,
// or has let it stand in for marks that were not shown.
func (st *starter) noteForced(ctx context.Context) error {
	self := st.Peers.Self()
	detail := fmt.Sprintf("%s of cell %d was started with --force-from-survivors", self.Name, self.Cell)
	switch {
	case st.hasServed.Load():
		return nil
	case st.Forced:
	case st.tookWord.Load():
		detail = fmt.Sprintf("cell %d serves with too few high-water marks to be sure, since a node was started with --force-from-survivors", self.Cell)
	default:
		return nil
	}
	return st.Note(ctx, rand.Uint64(), &catalog.Event{Action: forcedAction, By: "guard", Detail: detail})
}
