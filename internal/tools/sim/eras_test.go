package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestOldDisksExcuseOnlyWhatTheyHadReclaimed(t *testing.T) {
	id, refs := vault.PackID{9: 1}, refset.Set{}
	refs.Add(vault.Ref{Pack: id})
	sweep := func(cycle uint64, unmarked refset.Slots) *packdir.Command {
		return &packdir.Command{Sweep: &packdir.Sweep{Cycle: cycle, Packs: []*packdir.Unmarked{{Pack: id[:], Slots: packdir.EncodeSlots(unmarked)}}}}
	}
	slot, rescue := refs[id], &packdir.Command{Rescue: &packdir.Rescue{Refs: refs.Encode()}}
	for name, history := range map[string]struct {
		eras      [][]*packdir.Command
		reclaimed bool
	}{
		"two sweeps in a row":      {[][]*packdir.Command{{sweep(7, slot), sweep(8, slot)}}, true},
		"a mark between them":      {[][]*packdir.Command{{sweep(7, slot), sweep(8, nil), sweep(10, slot)}}, false},
		"a rescue between them":    {[][]*packdir.Command{{sweep(7, slot), rescue, sweep(8, slot)}}, false},
		"one sweep twice":          {[][]*packdir.Command{{sweep(7, slot), sweep(7, slot)}}, false},
		"one sweep in two eras":    {[][]*packdir.Command{{sweep(7, slot)}, {sweep(7, slot)}}, false},
		"disks from before a mark": {[][]*packdir.Command{{sweep(7, slot), sweep(8, nil)}, {sweep(9, slot)}}, true},
	} {
		c := new(cell)
		for _, commands := range history.eras {
			for _, command := range commands {
				c.remember(described{rsm.Packdir, command.Encode()})
			}
			c.era.Add(1)
		}
		require.Equal(t, history.reclaimed, !c.reclaimedEarlier(id).Empty(), name)
	}
}
