package cases

import (
	"cmp"
	"context"
	"encoding/binary"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var cutoffCall = wire.NewMethod[Cutoff, api.Empty]("cases.cutoff", vault.RoleNode, wire.NeedsLeader)

func cutoffsPrefix(reference string) []byte {
	return append(append([]byte{byte(rsm.Cases), 's'}, reference...), 0)
}

func (c *Cutoff) key() []byte {
	return binary.BigEndian.AppendUint64(cutoffsPrefix(c.GetReference()), uint64(c.GetDate()))
}

// cutoffDate names the cutoffs of a case's closing. It is 0 if the case is open.
func cutoffDate(c *api.Case) int64 {
	if c.Closed == 0 {
		return 0
	}
	return cmp.Or(c.Cutoff, c.Closed)
}

// ownCutoff returns this cell's cutoff for a closing, or nil.
func ownCutoff(r rsm.Reader, closing *Closing) (*Cutoff, error) {
	raw := r.Get(closing.GetCutoff().key())
	if raw == nil {
		return nil, nil
	}
	return decodeCutoff(raw)
}

func putCutoff(store rsm.Writer, cutoff *Cutoff) error {
	raw, err := cutoff.MarshalVT()
	if err == nil {
		store.Set(cutoff.key(), append([]byte{formatVersion}, raw...))
	}
	return err
}

func decodeCutoff(raw []byte) (*Cutoff, error) {
	if err := rsm.CheckFormat("a closing's cutoff", raw, formatVersion); err != nil {
		return nil, err
	}
	cutoff := new(Cutoff)
	return cutoff, cutoff.UnmarshalVT(raw[1:])
}

// logCutoffs has every cell that a closing will search log its cutoff.
func (s *service) logCutoffs(ctx context.Context, c *api.Case, r *Review) error {
	cutoff := &Cutoff{Reference: c.Reference, Sources: c.Sources, Date: r.Began}
	group, ctx := errgroup.WithContext(ctx)
	for _, share := range r.Shares {
		group.Go(func() error {
			_, err := cutoffCall.Call(ctx, s.Peers.Cell(vault.Site(share.Site), vault.CellID(share.Cell)), cutoff)
			return err
		})
	}
	return vault.NoEffect(group.Wait())
}

func (s *service) logCutoff(ctx context.Context, _ *vault.Identity, asked *Cutoff) (*api.Empty, error) {
	tick, err := s.newTick(ctx)
	if err != nil {
		return nil, err
	}
	return new(api.Empty), s.logCutoffAt(ctx, asked, tick)
}

// newTick logs a tick. All that the cell has copied so far belongs to an earlier one.
func (s *service) newTick(ctx context.Context) (tick uint64, err error) {
	err = s.Twin.Tick(ctx)
	s.Log.View(func(r rsm.Reader) { tick = catalog.Now(r).Ticks })
	return tick, err
}

func (s *service) logCutoffAt(ctx context.Context, cutoff *Cutoff, tick uint64) error {
	cutoff = cutoff.CloneVT()
	cutoff.Tick, cutoff.FirstTick = tick, 0
	if s.Peers.Map().Level() >= vault.GuardLevel {
		s.Log.View(func(r rsm.Reader) {
			own, _ := ownCutoff(r, &Closing{Cutoff: cutoff}) // one that cannot be read counts as none
			cutoff.FirstTick = own.knownSince()
		})
	}
	command, err := (&Command{Cutoff: cutoff}).encode()
	if err == nil {
		_, err = s.Log.Propose(ctx, rsm.Cases, command)
	}
	return err
}

// covers reports whether the cell vouches for a backup: it has the cutoff, and has not copied the backup since.
func (c *Cutoff) covers(b *catalog.Backup) bool {
	return c != nil && (!b.Adopted() || b.Made.Ticks < c.Tick)
}

// knownSince returns the tick at which the cell first logged a cutoff.
func (c *Cutoff) knownSince() uint64 { return cmp.Or(c.GetFirstTick(), c.GetTick()) }
