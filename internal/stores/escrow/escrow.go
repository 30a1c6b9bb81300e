package escrow

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// keeper is the site whose cell 0 takes the deposits.
	keeper vault.Site = 1
	// finishGap leaves a change to its own node first.
	finishGap = 2 * time.Second
	restFor   = time.Hour
)

var takeCall = wire.NewMethod[Deposit, api.Empty]("escrow.take", vault.RoleNode, wire.NeedsLeader)

// Register has a node take deposits, and finish them as the keeper's leader. The log must run Apply as rsm.Escrow.
func Register(peers site.Peers, server wire.Registrar, log rsm.Log, logger *slog.Logger) {
	takeCall.Handle(server, func(ctx context.Context, _ *vault.Identity, d *Deposit) (*api.Empty, error) {
		_, err := log.Propose(ctx, rsm.Escrow, encode(&Command{Op: &Command_Take{Take: d}}))
		return new(api.Empty), err
	})
	if self := peers.Self(); self.SiteID() != keeper || self.Cell != 0 {
		return
	}
	tasks := &rsm.Tasks{Logger: logger, LongestSleep: restFor}
	log.Watch(rsm.Catalog, tasks.Notice)
	log.Lead(func(ctx context.Context, _ uint64) {
		tasks.Run(ctx, rsm.Task{Name: "finish the other site's changes", WakesOn: catalog.CopiesNonce, Gap: rsm.Every(0), Run: func(ctx context.Context) (time.Duration, error) {
			if !pace.Sleep(ctx, finishGap) {
				return 0, nil
			}
			return restFor, Finish(ctx, log)
		}})
	})
}

// Lodge completes a request's events, and leaves them at the second site with the rest of the deposit. It comes before
// the first site logs the request, which may be nil, and so fails as Unavailable.
func Lodge(ctx context.Context, peers site.Peers, trail requests.Trail, q *requests.Request, d *Deposit) error {
	if d.Events = q.GetEvents(); q == nil || len(d.Events) == 0 && d.Name == nil {
		return nil
	} else if len(d.Events) == 0 {
		d.Command = nil // it can be voided, but no entry will ever finish it
	}
	d.Request = q.GetTicket().GetRequest()
	q.Complete(trail)
	SetNonces(d.Events, d.Key)
	err := pace.Retry(ctx, site.ElectionPatience, func() error {
		_, err := takeCall.Call(ctx, peers.Cell(keeper, 0), d)
		return err
	})
	if err != nil {
		return vault.Errorf(vault.Unavailable, "%s cannot take the change now: %v", peers.Map().Sites[keeper].Name, err.Error())
	}
	return nil
}

// SetNonces names the events of the change with a key, alike in every try of it.
func SetNonces(events []*catalog.Event, key uint64) {
	for i, event := range events {
		event.SetNonce(KeyOf(key, i))
	}
}

// Unfinished reports whether the entry of a change to a machine has come from the first site, and the change has yet to be made.
func Unfinished(r rsm.Reader, machine rsm.Machine) bool {
	return slices.ContainsFunc(deposits(r), func(d *Deposit) bool {
		return rsm.Machine(d.Machine) == machine && d.recorded(r) && r.Get(commandKey(d.Key)) != nil
	})
}

// Finish makes the changes whose entries have come from the first site, as far as this node has applied them.
func Finish(ctx context.Context, log rsm.Log) error {
	state, release := log.Snapshot()
	defer release()
	for _, d := range deposits(state) {
		if !d.recorded(state) {
			continue
		}
		if command := state.Get(commandKey(d.Key)); command != nil {
			// A refusal would be the same each time.
			if _, err := log.Propose(ctx, rsm.Machine(d.Machine), slices.Clone(command)); vault.Transient(err) {
				return err
			}
		}
		if len(d.missing(state)) == 0 {
			if _, err := log.Propose(ctx, rsm.Escrow, encode(&Command{Op: &Command_Drop{Drop: d.Key}})); err != nil {
				return err
			}
		}
	}
	return nil
}
