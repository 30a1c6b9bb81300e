// Package images keeps the flags on backups of disks whose dirty bitmap has missed a write (R28).
//
// A flag only warns. It changes nothing of what a backup holds, or of how long it is kept.
package images

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// maxChains bounds what one source can add to the records and to the audit trail.
const maxChains = 1024

// twinPatience is how long an answer waits for the flags that the other site has taken alone.
const twinPatience = 2 * time.Second

var errTooMany = vault.Errorf(vault.Failed, "the source has been flagged %d times, which is the limit", maxChains)

// Flags answers the calls.
type Flags struct {
	Store *recordstore.Store
	Peers site.Peers
	// TwinAway reports whether the other site is known not to answer.
	TwinAway func(context.Context) bool
}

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
	if asked.Alone {
		return new(api.Empty), f.flagAlone(ctx, from, request, asked)
	}
	return new(api.Empty), f.Store.Change(ctx, request, func(tx *records.Tx) error {
		flagged := chainsIn(tx.Get(record.FlaggedImages, []byte(asked.Source)))
		request.Events = nil
		if slices.Contains(flagged.Chains, asked.Chain) {
			return nil
		}
		if len(flagged.Chains) >= maxChains {
			return errTooMany
		}
		flagged.Chains = append(flagged.Chains, asked.Chain)
		value, err := flagged.MarshalVT()
		request.Events = eventsOf(from, asked)
		tx.Put(record.FlaggedImages, []byte(asked.Source), value)
		return err
	})
}

// flagAlone sets a flag at this site. The other gets the record when the two are in touch again.
func (f Flags) flagAlone(ctx context.Context, from *vault.Identity, request *requests.Request, asked *api.ChainFlag) error {
	if f.Peers.Map().Level() < vault.GuardLevel {
		return vault.Errorf(vault.Unavailable, "until the upgrade is finished, a flag needs both sites")
	}
	if err := catalog.CheckName("source", asked.Source); err != nil { // a key could not show where it ends
		return err
	}
	flagged, err := f.chainsOf(ctx, asked.Source)
	switch {
	case err != nil || slices.Contains(flagged, asked.Chain):
		return err
	case len(flagged) >= maxChains:
		return errTooMany
	}
	request.Events = eventsOf(from, asked)
	return f.Store.Add(ctx, request, func(tx *records.Tx) error {
		tx.Put(record.FlaggedAlone, binary.BigEndian.AppendUint64(keyStart(asked.Source), asked.Chain), []byte{1})
		return nil
	})
}

func keyStart(source string) []byte { return []byte(source + "\x00") }

func eventsOf(from *vault.Identity, asked *api.ChainFlag) []*catalog.Event {
	return []*catalog.Event{{Action: "flag", By: from.Name, Source: asked.Source, Detail: "a dirty bitmap missed a write"}}
}

func (f Flags) flagged(ctx context.Context, from *vault.Identity, asked *api.FlaggedChainsRequest) (*api.FlaggedChains, error) {
	if !from.MayRead(asked.Source) {
		return nil, vault.Errorf(vault.Denied, "this credential may not read the backups of %q", asked.Source)
	}
	if f.Peers.Self().Cell == 0 && f.Peers.Map().Level() >= vault.GuardLevel && !f.TwinAway(ctx) {
		patient, cancel := context.WithTimeout(ctx, twinPatience)
		defer cancel()
		_ = f.Store.TakeAdditions(patient) // a site that is cut off says what it knows
	}
	chains, err := f.chainsOf(ctx, asked.Source)
	return &api.FlaggedChains{Chains: chains}, err
}

// chainsOf returns those of a source that both sites have flagged, or one alone.
func (f Flags) chainsOf(ctx context.Context, source string) (chains []uint64, err error) {
	err = f.Store.Read(ctx, func(state rsm.Reader) error {
		chains = chainsIn(records.Get(state, record.FlaggedImages, []byte(source))).Chains
		start := keyStart(source)
		for r := range records.List(state, record.FlaggedAlone, start) {
			chain, ofSource := bytes.CutPrefix(r.Key, start)
			if !ofSource {
				break
			}
			chains = append(chains, binary.BigEndian.Uint64(chain))
		}
		return nil
	})
	return chains, err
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
