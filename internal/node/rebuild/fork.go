package rebuild

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// If cell 0 starts at both sites at once, both may be on images of whole machines, and a second history begins.
// Until its map changes, the other history's map passes for a newer one, and is taken up with no merge and no check,
// though it may have dropped the nodes that hold the new backups. So such a start is itself a change to the map (R16).

// markForkPause is the wait after a try that has failed.
const markForkPause = 10 * time.Second

// mayFork reports whether a comparison with a twin that has these marks could begin a second history.
func (s *Service) mayFork(theirs *Marks) bool {
	return s.Peers.Self().Cell == 0 && s.Peers.Map().Level() >= vault.ProofLevel && !theirs.Current &&
		view(s, established)
}

// markFork tries once, if that is due.
func (st *starter) markFork(ctx context.Context) {
	if !st.forked {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := st.Settings.MarkFork(ctx)
	if st.forked = err != nil; st.forked {
		st.Logger.Debug("the map does not show yet that both sites have started", "error", err)
	}
}

// finish ends the work of the node that has made its cell's comparison. Status waits for the first try to mark a fork.
func (st *starter) finish(ctx context.Context) {
	if st.twinLacks.Load() == nil || !st.awaitTwin(ctx) {
		return
	}
	st.markFork(ctx)
	st.twinLacks.Store(nil)
	for st.forked && pace.Sleep(ctx, markForkPause) {
		st.markFork(ctx)
	}
}
