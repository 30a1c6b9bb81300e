package claim_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// laggingLog can show an old state until the next Barrier.
type laggingLog struct {
	rsm.Log
	mu  sync.Mutex
	old rsm.Reader
}

func (l *laggingLog) lag() { l.old, _ = l.Snapshot() }

func (l *laggingLog) View(read func(rsm.Reader)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.old != nil {
		read(l.old)
		return
	}
	l.Log.View(read)
}

func (l *laggingLog) Barrier(context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.old = nil
	return nil
}

// world is two cells at two sites, of one node each.
type world struct {
	*testing.T
	net     *testnet.Net
	logs    [2][vault.Sites]*laggingLog
	service *claim.Service
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, net: testnet.New(t.Context(), 2, 1, map[rsm.Machine]rsm.Apply{rsm.Packdir: packdir.Apply})}
	for _, node := range w.net.Nodes {
		log := &laggingLog{Log: node.Log}
		w.logs[node.Self().Cell][node.Self().Site] = log
		var err error
		w.service, err = claim.New(claim.Config{Peers: node, Server: node, Log: log})
		require.NoError(t, err)
	}
	return w
}

func (w *world) write(cell vault.CellID, number uint64) vault.Ref {
	id := vault.NewPackID(cell, 1, number)
	stripe := &packdir.Stripe{Nodes: []uint32{1}, DataShards: 1}
	for _, log := range w.logs[cell] {
		_, err := (&packdir.Command{Register: &packdir.Register{Pack: &packdir.Pack{Id: id[:], Slots: 1, Stripe: stripe}}}).Propose(w.Context(), log)
		require.NoError(w, err)
	}
	return vault.Ref{Pack: id}
}

// sweep runs a cycle in cell 0 of one site, with nothing marked.
func (w *world) sweep(at vault.Site) {
	state, release := w.logs[0][at].Snapshot()
	defer release()
	for command := range packdir.Sweeps(state, packdir.Cycle(state)+1, packdir.Marks{}, 1) {
		_, err := command.Propose(w.Context(), w.logs[0][at])
		require.NoError(w, err)
	}
}

func (w *world) claim(epochs vault.Cycles, refs ...vault.Ref) refset.Set {
	missed, err := w.service.Claim(w.Context(), refset.Of(refs...), epochs)
	assert.NoError(w, err)
	return missed
}

func (w *world) totals(at vault.Site) (totals *packdir.Totals) {
	w.logs[0][at].Log.View(func(r rsm.Reader) { totals = packdir.Sum(r) })
	return totals
}

func TestR10_LiveSlotCostsNoWrite(t *testing.T) {
	w := newWorld(t)
	a, b := w.write(0, 1), w.write(1, 2)
	require.Empty(t, w.claim(vault.Cycles{}, a, b))
	for _, logs := range w.logs {
		require.EqualValues(t, 2, logs[0].Applied()+logs[1].Applied())
	}
}

// Git's grace period only narrows this race; a rescue closes it.
func TestR10_CondemnedSlotIsRescuedAtBothSites(t *testing.T) {
	w := newWorld(t)
	ref := w.write(0, 1)
	w.sweep(0)
	w.sweep(1)
	require.Empty(t, w.claim(vault.Cycles{1, 1}, ref))
	for at := range vault.Site(vault.Sites) {
		w.sweep(at)
		require.Zero(t, w.totals(at).ReclaimedChunks)
	}
}

// Docker's registry told clients that swept layers were present, from a stale cache.
func TestR10_SlotReclaimedAtEitherSiteIsAMiss(t *testing.T) {
	for at := range vault.Site(vault.Sites) {
		w := newWorld(t)
		gone := w.write(0, 1)
		w.sweep(at)
		w.sweep(at)
		require.Equal(t, refset.Of(gone), w.claim(vault.Cycles{}, gone, w.write(0, 2)))
	}
}

func TestR10_RescueThatLosesToTheSweepIsAMiss(t *testing.T) {
	w := newWorld(t)
	ref := w.write(0, 1)
	w.sweep(0)
	w.logs[0][0].lag()
	w.sweep(0)
	require.Equal(t, refset.Of(ref), w.claim(vault.Cycles{1, 0}, ref))
}

func TestR10_ReplicaBehindTheEpochDoesNotAnswer(t *testing.T) {
	w := newWorld(t)
	ref := w.write(0, 1)
	w.logs[0][1].lag()
	w.sweep(1)
	require.Empty(t, w.claim(vault.Cycles{0, 1}, ref))
	w.sweep(1)
	require.Zero(t, w.totals(1).ReclaimedChunks)

	_, err := w.service.Claim(t.Context(), refset.Of(ref), vault.Cycles{0, 9})
	require.ErrorIs(t, err, vault.Unavailable)
}

func TestR4_OnlyTrulyUnknownOrLostPacksMiss(t *testing.T) {
	w := newWorld(t)
	lost := w.write(0, 1)
	_, err := (&packdir.Command{MarkLost: &packdir.MarkLost{Pack: lost.Pack[:]}}).Propose(t.Context(), w.logs[0][1])
	require.NoError(t, err)
	w.logs[0][0].lag()
	young := w.write(0, 2)
	bad := []vault.Ref{lost, {Pack: vault.NewPackID(1, 1, 9)}, {Pack: vault.NewPackID(77, 1, 9)}, {Pack: young.Pack, Slot: 1}}
	require.Equal(t, refset.Of(bad...), w.claim(vault.Cycles{}, append(bad, young)...))
}

func TestClaimsInOneBatchGetOnlyTheirOwnMisses(t *testing.T) {
	w := newWorld(t)
	shared := w.write(0, 1)
	var uploads sync.WaitGroup
	for i := range uint16(2000) {
		uploads.Go(func() {
			own := vault.Ref{Pack: shared.Pack, Slot: 1 + i}
			assert.Equal(t, refset.Of(own), w.claim(vault.Cycles{}, shared, own))
		})
	}
	uploads.Wait()
}

func TestClaimNeedsBothSites(t *testing.T) {
	w := newWorld(t)
	ref := w.write(0, 1)
	w.net.Cut.Store(true)
	_, err := w.service.Claim(t.Context(), refset.Of(ref), vault.Cycles{})
	require.ErrorIs(t, err, vault.Unavailable)
}
