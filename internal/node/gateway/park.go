package gateway

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// An upload whose client lets it be parked is like any other until a call finds the twin away. From then on it is
// alone: it stores, claims and confirms at this site only, and its commit parks it (R24).

// A backup that is parked after the twin has come back waits commitPatience to be committed.
const commitPatience, commitPoll = 5 * time.Second, 20 * time.Millisecond

// aloneIfAway returns the upload as a call should treat it.
func (g *Gateway) aloneIfAway(ctx context.Context, u *catalog.Upload) (*catalog.Upload, error) {
	if u.MayPark && !u.Alone && g.Twin.TwinAway(ctx) {
		return g.Twin.GoAlone(ctx, u.ID())
	}
	return u, nil
}

// claimsOf returns what asks the sites that an upload stores at.
func (g *Gateway) claimsOf(u *upload) Claims { return g.claimsIf(u.Alone) }

func (g *Gateway) claimsIf(alone bool) Claims {
	if alone {
		return g.ClaimsAlone
	}
	return g.Claims
}

// writeKey starts to store a key at the sites that an upload stores at.
func (g *Gateway) writeKey(u *upload, key *vault.BackupKey) keys.Writing {
	if u.Alone {
		return g.Keys.WriteHere(u.id, key)
	}
	return g.Keys.Write(u.id, key)
}

// park takes the place of the commit, once all is durable at this site.
func (g *Gateway) park(
	ctx context.Context, from *vault.Identity, request *api.CommitRequest, commit twin.Commit, b quota.Backup,
) (reply *api.CommitReply, err error) {
	if request.Manifest.Object != nil {
		return nil, vault.Errorf(vault.Invalid, "an object of a bucket cannot be parked")
	}
	if request.Once {
		verdict, err := g.judgeOnceAlone(ctx, from, b.Upload, request.Manifest)
		if err != nil {
			return nil, vault.NoEffect(err)
		}
		if verdict.parked != nil {
			return g.answerParked(ctx, from, verdict.parked)
		}
		commit.Once = verdict.condition
	} else {
		commit.Waived |= catalog.AnyName
	}
	if commit.Charge, err = g.Quotas.ChargeParked(ctx, b); err != nil {
		return nil, vault.NoEffect(err)
	}
	commit.Waived |= catalog.QuotaWaiver(commit.Charge)
	commit.Parking = &catalog.Parking{Once: request.Once, Caller: api.CallerOf(from)}
	if err := g.Twin.Park(ctx, b.Upload, commit); err != nil {
		return nil, err
	}
	g.sessions.Remove(b.ID())
	return g.commitAgain(ctx, from, b.ID())
}

func (g *Gateway) shownParked(id vault.BackupID) (b *catalog.Backup) {
	g.Log.View(func(state rsm.Reader) { b = catalog.ShownParked(state, id) })
	return b
}

// answerParked acknowledges a parked backup, once the high-water marks cover it.
func (g *Gateway) answerParked(ctx context.Context, from *vault.Identity, b *catalog.Backup) (*api.CommitReply, error) {
	if !from.Owns(b.Source) {
		return nil, vault.Errorf(vault.Denied, "backup %s belongs to another source", b.ID())
	}
	if err := g.MarkAlone(ctx); err != nil {
		return nil, vault.Errorf(vault.Unknown, "backup %s may or may not be parked: %v", b.ID(), err.Error())
	}
	for began := time.Now(); g.Twin.InTouch() && !g.Twin.TwinAway(ctx) && time.Since(began) < commitPatience; {
		if g.shownParked(b.ID()) == nil {
			return g.commitAgain(ctx, from, b.ID())
		}
		if !pace.Sleep(ctx, commitPoll) {
			break
		}
	}
	return &api.CommitReply{Backup: b.Listing()}, nil
}
