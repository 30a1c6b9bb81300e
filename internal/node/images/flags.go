// Package images keeps the flags on backups of disks whose dirty bitmap has missed a write (R28).
//
// A flag only warns. It changes nothing of what a backup holds, or of how long it is kept.
package images

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// maxChains bounds what one source can add to the records and to the audit trail.
const maxChains = 1024

// Flags answers the calls.
type Flags struct{ Store *recordstore.Store }

// Register has a node answer them.
func (f Flags) Register(server wire.Registrar) {
	api.FlagChain.Handle(server, f.flag)
	api.GetFlaggedChains.Handle(server, f.flagged)
}

func (f Flags) flag(ctx context.Context, from *vault.Identity, asked *api.ChainFlag) (*api.Empty, error) {
	if !from.Owns(asked.Source) {
		return nil, vault.Errorf(vault.Denied, "this credential may not flag the backups of %q", asked.Source)
	}
	if err := policy.CheckPatterns([]string{asked.Source}); err != nil {
		return nil, err
	}
	request, err := requests.For(from, asked)
	if err != nil {
		return nil, err
	}
	return new(api.Empty), f.Store.Change(ctx, request, func(tx *records.Tx) error {
		flagged := chainsIn(tx.Get(record.FlaggedImages, []byte(asked.Source)))
		request.Events = nil
		if slices.Contains(flagged.Chains, asked.Chain) {
			return nil
		}
		if len(flagged.Chains) >= maxChains {
			return vault.Errorf(vault.Failed, "the source has been flagged %d times, which is the limit", maxChains)
		}
		flagged.Chains = append(flagged.Chains, asked.Chain)
		value, err := flagged.MarshalVT()
		request.Events = []*catalog.Event{{Action: "flag", By: from.Name, Source: asked.Source, Detail: "a dirty bitmap missed a write"}}
		tx.Put(record.FlaggedImages, []byte(asked.Source), value)
		return err
	})
}

func (f Flags) flagged(ctx context.Context, from *vault.Identity, asked *api.FlaggedChainsRequest) (flagged *api.FlaggedChains, err error) {
	if !from.MayRead(asked.Source) {
		return nil, vault.Errorf(vault.Denied, "this credential may not read the backups of %q", asked.Source)
	}
	err = f.Store.Read(ctx, func(state rsm.Reader) error {
		flagged = chainsIn(records.Get(state, record.FlaggedImages, []byte(asked.Source)))
		return nil
	})
	return flagged, err
}

// chainsIn returns those that any of a record's values has.
func chainsIn(r *record.Record) *api.FlaggedChains {
	all := new(api.FlaggedChains)
	for _, value := range r.Values() {
		_ = all.UnmarshalVT(value) // it appends, and only flag writes them
	}
	slices.Sort(all.Chains)
	all.Chains = slices.Compact(all.Chains)
	return all
}
