package packdir

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// planMerge returns the command that merges stored packs as they are now, and the ref of each new slot's chunk.
func (f *fixture) planMerge(number uint64, packs []*Pack) (*Command, []vault.Ref) {
	merge := &Merge{}
	var refs []vault.Ref
	for _, p := range packs {
		for _, m := range Members(&f.store, p) {
			merge.Members = append(merge.Members, &Member{Pack: m.Id, Slots: EncodeSlots(m.KeptSlots())})
			refs = slices.AppendSeq(refs, refset.Set{m.PackID(): m.KeptSlots()}.All())
		}
	}
	merge.Pack = register(number, uint32(len(refs)), f.index).Register.Pack
	return &Command{Merge: merge}, refs
}

func TestEveryKeptSlotKeepsItsChunkThroughLateAndRepeatedMerges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, live, holds := &fixture{t: t}, []vault.Ref{}, map[vault.PackID][]vault.Ref{}
		var planned []*Command
		for number := range uint64(rapid.IntRange(5, 60).Draw(t, "steps")) {
			switch rapid.IntRange(0, 5).Draw(t, "action") {
			case 0:
				f.do(register(number, 3, f.index))
				refs := []vault.Ref{slot(number, 0), slot(number, 1), slot(number, 2)}
				live, holds[refs[0].Pack] = append(live, refs...), refs
			case 1:
				live = slices.DeleteFunc(live, func(vault.Ref) bool { return rapid.IntRange(0, 3).Draw(t, "dies") == 0 })
				f.cycle(live...)
			case 2:
				trim := &Trim{}
				for p := range Dead(&f.store) {
					trim.Packs = append(trim.Packs, &Trimmed{Pack: p.Id, Slots: p.Reclaimed, Bytes: 100 * uint64(p.KeptSlots().Len())})
				}
				f.do(&Command{Trim: trim})
			case 3:
				some := slices.DeleteFunc(slices.Collect(Stored(&f.store)), func(*Pack) bool { return rapid.Bool().Draw(t, "stays") })
				if command, refs := f.planMerge(number, some); len(refs) > 0 {
					planned, holds[command.Merge.Pack.PackID()] = append(planned, command), refs
				}
			default:
				if len(planned) > 0 {
					_, err := f.try(rapid.SampledFrom(planned).Draw(t, "merge"))
					require.True(t, err == nil || vault.KindOf(err) == vault.Busy, err)
				}
			}
			f.requireConsistent(holds)
			for _, ref := range live {
				require.True(t, Get(&f.store, ref.Pack).KeptSlots().Has(ref.Slot))
			}
		}
	})
}

// requireConsistent checks that the stored packs hold exactly the untrimmed slots, each where its record says.
func (f *fixture) requireConsistent(holds map[vault.PackID][]vault.Ref) {
	named, held := refset.Set{}, refset.Set{}
	for p := range All(&f.store) {
		for own := range p.untrimmedSlots().All() {
			ref, there := vault.Ref{Pack: p.PackID(), Slot: own}, refset.Slots(nil).With(own)
			if p.Place != nil {
				there = p.Place.Inward(there)
			}
			require.Equal(f.t, ref, holds[Locate(&f.store, p).PackID()][slices.Collect(there.All())[0]])
			named.Add(ref)
		}
	}
	var packs, slots int
	for p := range Stored(&f.store) {
		packs, slots = packs+1, slots+p.untrimmedSlots().Len()
		held.Merge(refset.Of(RefsOf(&f.store, p.PackID(), p.untrimmedSlots())...))
		require.EqualValues(f.t, 100*p.untrimmedSlots().Len(), p.Bytes)
	}
	require.Equal(f.t, named.Encode(), held.Encode())
	require.Equal(f.t, [2]int{packs, named.Len()}, [2]int{int(Sum(&f.store).Packs), slots})
}
