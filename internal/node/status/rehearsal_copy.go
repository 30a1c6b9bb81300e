package status

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A cell 0 that goes back, or is made again, must not forget a failed rehearsal. So each of its nodes, and of
// its twin's, keeps both sites' last results in its state folder.

const (
	rehearsalAnnex = "rehearsals"
	// A node swaps copies with the twin after each result, and besides so often, or sooner if it failed.
	swapEvery = 10 * time.Minute
	swapRetry = 10 * time.Second
)

var swapRehearsals = wire.NewMethod[api.Rehearsals, api.Rehearsals]("status.rehearsals", vault.RoleNode, wire.Ordinary)

// rank orders one site's results. Those of releases up to 0.4.0 have no number.
func rank(r *api.Rehearsal) int64 { return max(r.GetNumber(), r.GetFinished()) }

func later(a, b *api.Rehearsal) *api.Rehearsal {
	if rank(b) > rank(a) {
		return b
	}
	return a
}

func (r *Rehearsals) loadCopies() {
	r.copies = new(api.Rehearsals)
	raw, err := r.config.Mark.Annex(rehearsalAnnex)
	if len(raw) > 0 && raw[0] == rehearsalVersion {
		err = r.copies.UnmarshalVT(raw[1:])
	}
	if err != nil {
		r.copies = new(api.Rehearsals)
		r.config.Logger.Warn("the copy of the last rehearsals in the state folder cannot be read", "error", err)
	}
}

func (r *Rehearsals) known() *api.Rehearsals {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.copies
}

// learn takes what is new in the log and in the twin's copies, which may be nil, and returns this node's.
func (r *Rehearsals) learn(twins *api.Rehearsals) *api.Rehearsals {
	logged := r.logged()
	r.mu.Lock()
	defer r.mu.Unlock()
	next := &api.Rehearsals{Own: later(later(r.copies.Own, logged), twins.GetTwin()), Twin: later(r.copies.Twin, twins.GetOwn())}
	if next.Own != r.copies.Own || next.Twin != r.copies.Twin {
		r.copies = next
		raw, err := next.MarshalVT()
		if err == nil {
			err = r.config.Mark.SetAnnex(rehearsalAnnex, append([]byte{rehearsalVersion}, raw...))
		}
		if err != nil {
			r.config.Logger.Warn("the copy of the last rehearsals in the state folder is out of date", "error", err)
		}
	}
	return r.copies
}

func (r *Rehearsals) serveSwap(_ context.Context, _ *vault.Identity, twins *api.Rehearsals) (*api.Rehearsals, error) {
	return r.learn(twins), nil
}

// Run keeps the copies up to date until ctx ends.
func (r *Rehearsals) Run(ctx context.Context) {
	for live := r.config.Peers.Self().Cell == 0; live; {
		call, cancel := context.WithTimeout(ctx, site.CallTimeout)
		twins, err := swapRehearsals.Call(call, site.Twin(r.config.Peers), r.learn(nil))
		cancel()
		pause := swapRetry
		if err == nil {
			r.learn(twins)
			pause = swapEvery
		}
		live = r.changed.WaitFor(ctx, pause)
	}
}
