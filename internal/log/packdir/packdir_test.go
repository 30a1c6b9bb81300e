package packdir

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally/tallytest"
)

var tallies = tallytest.Machine{Name: rsm.Packdir, Apply: Apply, Step: (&Command{Tally: true}).Encode(), Done: Tallied}

type fixture struct {
	t     require.TestingT
	store rsm.Mem
	index uint64
}

func (f *fixture) try(c *Command) (*Result, error) {
	f.index++
	at := &rsm.Entry{Index: f.index, Emit: func([]byte) {}}
	if f.index == 2 { // so that there is a record to sum, and later ones are summed as they change
		require.NoError(f.t, tallies.Sum(&f.store, at))
	}
	raw, err := Apply(&f.store, at, c.Encode())
	if f.index < 100 {
		require.NoError(f.t, tallies.Check(&f.store, at))
	}
	result := new(Result)
	require.NoError(f.t, result.UnmarshalVT(raw))
	return result, err
}

func (f *fixture) do(commands ...*Command) (result *Result) {
	for _, c := range commands {
		var err error
		result, err = f.try(c)
		require.NoError(f.t, err)
	}
	return result
}

// plan works out the next cycle without applying it.
func (f *fixture) plan(marked ...vault.Ref) []*Command {
	return slices.Collect(Sweeps(&f.store, Cycle(&f.store)+1, Marks{Live: refset.Of(marked...)}, 1))
}

func (f *fixture) cycle(marked ...vault.Ref) { f.do(f.plan(marked...)...) }

func (f *fixture) rescue(refs ...vault.Ref) (missed int) {
	set, err := refset.Decode(f.do(&Command{Rescue: &Rescue{Refs: refset.Of(refs...).Encode()}}).Missed)
	require.NoError(f.t, err)
	return set.Len()
}

func slot(pack uint64, slot uint16) vault.Ref {
	return vault.Ref{Pack: vault.NewPackID(0, 1, pack), Slot: slot}
}

func register(pack uint64, slots uint32, begun uint64) *Command {
	id := slot(pack, 0).Pack
	stripe := &Stripe{Nodes: []uint32{1, 2, 3, 4, 5, 6}, DataShards: 4, ParityShards: 2, Begun: begun}
	return &Command{Register: &Register{Pack: &Pack{Id: id[:], Slots: slots, Bytes: 100 * uint64(slots), Stripe: stripe}}}
}

func trimAll(pack uint64, slots int) *Command {
	id := slot(pack, 0).Pack
	return &Command{Trim: &Trim{Packs: []*Trimmed{{Pack: id[:], Slots: EncodeSlots(refset.Slots(nil).WithRange(0, slots))}}}}
}

func TestR10_TwoCyclesReclaimUnlessMarkedOrRescued(t *testing.T) {
	f := &fixture{t: t}
	f.do(register(1, 4, 0))
	f.cycle(slot(1, 0))
	require.EqualValues(t, 3, Sum(&f.store).CondemnedChunks)
	require.Zero(t, f.rescue(slot(1, 2)))
	f.cycle(slot(1, 0), slot(1, 1))

	p := Get(&f.store, slot(1, 0).Pack)
	require.Equal(t, []uint16{2}, slices.Collect(p.CondemnedSlots().All()))
	require.Equal(t, []uint16{3}, slices.Collect(p.ReclaimedSlots().All()))
	require.EqualValues(t, 300, Sum(&f.store).ChunkBytes)
	require.Equal(t, 3, f.rescue(slot(1, 3), slot(1, 4), slot(2, 0)), "reclaimed, past the end, unknown")
}

// Kopia lost live blobs when two maintenance runs overlapped.
func TestR11_RepeatedSweepDoesNotReclaim(t *testing.T) {
	f := &fixture{t: t}
	f.do(register(1, 1, 0))
	f.cycle()
	sweep := f.plan()[0]
	sweep.Sweep.Last = false
	require.Zero(t, f.rescue(slot(1, 0)))
	f.do(sweep, sweep)
	require.Zero(t, f.rescue(slot(1, 0)))
}

func TestR11_SweepOfAnEndedCycleIsIgnored(t *testing.T) {
	f := &fixture{t: t}
	f.do(register(1, 1, 0))
	late := f.plan()
	f.cycle(slot(1, 0))
	f.cycle(slot(1, 0))
	f.do(late...)
	require.EqualValues(t, 2, Cycle(&f.store))
	require.Zero(t, Sum(&f.store).CondemnedChunks)
}

func TestR10_StaleSweepRespectsRescuesAndNewPacks(t *testing.T) {
	f := &fixture{t: t}
	f.do(register(1, 1, 0))
	f.cycle()
	stale := f.plan()
	require.Zero(t, f.rescue(slot(1, 0)))
	f.do(register(2, 1, 1))
	f.do(stale...)
	require.Zero(t, Sum(&f.store).ReclaimedChunks)
	require.Empty(t, Get(&f.store, slot(2, 0).Pack).Condemned)
}

func TestSweepsAreBoundedAndSkipUnchangedPacks(t *testing.T) {
	f := &fixture{t: t}
	var marked []vault.Ref
	for pack := range uint64(3 * maxSweepPacks) {
		f.do(register(pack, 1, 0))
		marked = append(marked, slot(pack, 0))
	}
	quiet := f.plan(marked...)
	require.Len(t, quiet, 1)
	require.Empty(t, quiet[0].Sweep.Packs)
	require.Len(t, f.plan(), 3)
}

func TestRepeatedRegisterVouchesForNoLaterCycle(t *testing.T) {
	f := &fixture{t: t}
	f.do(register(1, 1, 0))
	f.cycle()
	require.Zero(t, f.do(register(1, 1, 0)).Cycle)
	require.EqualValues(t, 1, Sum(&f.store).CondemnedChunks)
}

func TestRemovedPackStaysGoneAndLeavesNothing(t *testing.T) {
	f := &fixture{t: t}
	f.do(register(1, 2, 0), trimAll(1, 2))
	require.NotNil(t, Get(&f.store, slot(1, 0).Pack), "live slots cannot be trimmed")
	f.cycle()
	f.cycle()
	require.Len(t, slices.Collect(Dead(&f.store)), 1)
	f.do(trimAll(1, 2))
	for range 5 {
		_, err := f.try(register(1, 2, 0))
		require.ErrorIs(t, err, vault.Busy)
		require.Nil(t, Get(&f.store, slot(1, 0).Pack))
		f.cycle()
	}
	for k := range f.store.Scan(nil, nil) {
		require.Contains(t, []byte{cycleTable, totalsTable, fenceTable, tallyTable}, k[1])
		require.True(t, k[1] != tallyTable || slices.Equal(k, tallied))
	}
}

// Whatever the order of commands, and however often each comes, the totals and
// the dead table match the records, and a reclaimed slot stays reclaimed.
func TestTotalsMatchRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := &fixture{t: t}
		packs, reclaimed := rapid.Uint64Range(1, 3), refset.Set{}
		refs := rapid.SliceOf(rapid.Custom(func(t *rapid.T) vault.Ref {
			return slot(packs.Draw(t, "pack"), rapid.Uint16Range(0, 3).Draw(t, "slot"))
		}))
		history := []*Command{register(1, 3, 0)}
		t.Repeat(map[string]func(*rapid.T){
			"register": func(t *rapid.T) { history = append(history, register(packs.Draw(t, "pack"), 3, 0)) },
			"trim":     func(t *rapid.T) { history = append(history, trimAll(packs.Draw(t, "pack"), 3)) },
			"sweep":    func(t *rapid.T) { history = append(history, f.plan(refs.Draw(t, "marks")...)...) },
			"rescue":   func(t *rapid.T) { f.rescue(refs.Draw(t, "refs")...) },
			"repeat":   func(t *rapid.T) { history = append(history, rapid.SampledFrom(history).Draw(t, "old")) },
			"": func(t *rapid.T) {
				if _, err := f.try(history[len(history)-1]); err != nil {
					require.ErrorIs(t, err, vault.Busy)
				}
				var chunks, condemned, dead int
				for p := range All(&f.store) {
					require.True(t, reclaimed[p.PackID()].AndNot(p.ReclaimedSlots()).Empty())
					reclaimed[p.PackID()] = p.ReclaimedSlots()
					chunks += int(p.Slots) - p.ReclaimedSlots().Len()
					condemned += p.CondemnedSlots().Len()
					dead += min(len(p.Reclaimed), 1)
				}
				require.EqualValues(t, chunks, Sum(&f.store).Chunks)
				require.EqualValues(t, condemned, Sum(&f.store).CondemnedChunks)
				require.Len(t, slices.Collect(Dead(&f.store)), dead)
			},
		})
	})
}

func FuzzApply(f *testing.F) {
	f.Add(register(2, 5, 0).Encode())
	f.Add(trimAll(1, 4).Encode())
	f.Add((&Command{Rescue: &Rescue{Refs: refset.Of(slot(1, 0)).Encode()}}).Encode())
	f.Add((&Command{Sweep: &Sweep{Cycle: 2, Last: true, Packs: []*Unmarked{{Pack: register(1, 1, 0).Register.Pack.Id, Slots: []byte{1, 0, 0}}}}}).Encode())
	f.Fuzz(func(t *testing.T, command []byte) {
		x := &fixture{t: t}
		x.do(register(1, 4, 0))
		x.cycle()
		before := Get(&x.store, slot(1, 0).Pack)
		if _, err := Apply(&x.store, &rsm.Entry{Emit: func([]byte) {}}, command); err != nil {
			require.Equal(t, encode(before), encode(Get(&x.store, slot(1, 0).Pack)), "a refusal changes nothing")
		}
	})
}

func TestFenceRefusesShardsThatMayBeGone(t *testing.T) {
	f := &fixture{t: t}
	id := slot(1, 0).Pack
	move := func(from, to uint32, begun uint64) *Command {
		return &Command{Relocate: &Relocate{To: to, Begun: begun, Moves: []*Move{{Pack: id[:], Shard: 2, From: from}}}}
	}
	f.do(register(1, 1, 0), move(3, 9, 0), move(3, 1, 1), move(3, 7, 1), move(3, 8, 1))
	require.Equal(t, []uint32{1, 2, 7, 4, 5, 6}, Get(&f.store, id).Stripe.Nodes, "begun too early, a node twice, good, stale")
	f.do(&Command{Fence: &Fence{Before: 1000}}, &Command{Fence: &Fence{Before: 1}})
	require.EqualValues(t, 6, FencedBefore(&f.store), "never past the log's end, and never back")
	for _, late := range []*Command{move(7, 8, 5), register(2, 1, 5)} {
		_, err := f.try(late)
		require.ErrorIs(t, err, vault.Busy)
	}
	f.do(move(7, 8, 6), register(2, 1, 6))
}
