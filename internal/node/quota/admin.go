package quota

import (
	"context"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

const maxQuotas = 1024

// Admin sets and lists the quotas.
type Admin struct {
	Store *recordstore.Store
	Old   *Old
	// Spread returns once this node's records are in force in every catalog cell.
	Spread func(context.Context) error
}

// Register has a node answer the calls.
func (a *Admin) Register(server wire.Registrar) {
	api.SetQuota.Handle(server, a.set)
	api.ListQuotas.Handle(server, a.list)
}

func (a *Admin) set(ctx context.Context, from *vault.Identity, change *api.QuotaChange) (*api.Empty, error) {
	if err := policy.CheckPatterns([]string{change.Sources}); err != nil {
		return nil, err
	}
	request, err := requests.For(from, change)
	if err != nil {
		return nil, err
	}
	if err := a.Old.convert(ctx, a.Store); err != nil {
		return nil, vault.NoEffect(err) // the conversion changes no quota
	}
	detail := fmt.Sprintf("%q: %d bytes", change.Sources, change.Bytes)
	if change.Bytes == 0 {
		detail = fmt.Sprintf("%q: removed", change.Sources)
	}
	err = a.Store.Change(ctx, request, func(tx *records.Tx) error {
		key := []byte(change.Sources)
		old := tx.Get(record.Quota, key)
		request.Events = nil
		if change.Bytes == 0 && !old.Exists() {
			return nil
		}
		if change.Bytes > 0 && limitIn(old) == 0 && count(tx) >= maxQuotas {
			return vault.Errorf(vault.Failed, "there are already %d quotas, which is the limit: use patterns", maxQuotas)
		}
		request.Events = []*catalog.Event{{Action: "quota", By: from.Name, Detail: detail}}
		tx.Put(record.Quota, key, valueOf(change.Bytes))
		markConverted(tx)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return new(api.Empty), a.Spread(ctx)
}

func count(tx *records.Tx) (quotas int) {
	for r := range tx.List(record.Quota) {
		if limitIn(r) > 0 {
			quotas++
		}
	}
	return quotas
}

func (a *Admin) list(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.QuotaList, error) {
	state, err := a.Store.Kept(ctx)
	if err != nil {
		return nil, err
	}
	return &api.QuotaList{Quotas: all(a.Old.Over(state)), Vector: records.VectorOf(state).Of(record.Quota)}, nil
}
