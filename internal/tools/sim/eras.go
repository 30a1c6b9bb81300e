package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// logged are a cell's commands, by era. They tell what its old disks explain from what it has done since.
type logged struct {
	mu    sync.Mutex
	byEra map[int64][]described
}

// remember passes over refusals, which name an ID without knowing its upload.
func (c *cell) remember(command described) {
	if command.isRefusal() {
		return
	}
	c.logged.mu.Lock()
	defer c.logged.mu.Unlock()
	if c.logged.byEra == nil {
		c.logged.byEra = map[int64][]described{}
	}
	c.logged.byEra[c.era.Load()] = append(c.logged.byEra[c.era.Load()], command)
}

func (d described) isRefusal() bool {
	command := new(catalog.Command)
	return d.machine == rsm.Catalog && command.UnmarshalVT(d.command[1:]) == nil && command.GetRefuse() != nil
}

// heardOf reports whether the cell has logged an ID since it was last on old disks.
func (c *cell) heardOf(id vault.BackupID) bool { return c.hasLogged(c.era.Load(), id[:]) }

// lostItsOpening reports whether only a lost log knew of the secrets that the cell keeps of a backup. One that has tried
// several groups may be known to the logs by the others.
func (c *cell) lostItsOpening(id vault.BackupID, twin *cell) bool {
	if !c.heardOf(id) && !twin.heardOf(id) {
		return true
	}
	for _, m := range c.machines {
		if p := m.serving(); p != nil {
			for _, secret := range p.keys.Secrets(id) {
				group := binary.BigEndian.AppendUint32(nil, uint32(secret>>32)) // the end of its group's ID, if it has one
				lost := false
				for era := range c.era.Load() {
					lost = lost || c.hasLogged(era, group, id[:])
				}
				if !lost || c.hasLogged(c.era.Load(), group) || twin.hasLogged(twin.era.Load(), group) {
					return false
				}
			}
		}
	}
	return true
}

// hasLogged reports whether one command of an era holds all the parts.
func (c *cell) hasLogged(era int64, parts ...[]byte) bool {
	c.logged.mu.Lock()
	defer c.logged.mu.Unlock()
	return slices.ContainsFunc(c.logged.byEra[era], func(d described) bool {
		return !slices.ContainsFunc(parts, func(part []byte) bool { return !bytes.Contains(d.command, part) })
	})
}

// reclaimedEarlier returns a pack's slots that the cell had reclaimed before it was last on old disks.
// That takes two sweeps in a row which find a slot unmarked, and no rescue between them (R10, R11).
func (c *cell) reclaimedEarlier(id vault.PackID) (slots refset.Slots) {
	c.logged.mu.Lock()
	defer c.logged.mu.Unlock()
	// Old disks may be from any moment of an earlier era. So an era's first sweep may meet any slot that was ever condemned.
	ever := map[uint64]refset.Slots{} // by cycle
	for era := range c.era.Load() {
		var condemned, rescued refset.Slots
		var lastCycle uint64
		for _, d := range c.logged.byEra[era] {
			command := new(packdir.Command)
			if d.machine != rsm.Packdir || command.UnmarshalVT(d.command[1:]) != nil {
				continue
			}
			if refs, err := refset.Decode(command.GetRescue().GetRefs()); err == nil {
				rescued = rescued.Or(refs[id])
			}
			for _, swept := range command.GetSweep().GetPacks() {
				cycle := command.GetSweep().Cycle
				if !bytes.Equal(swept.Pack, id[:]) || cycle <= lastCycle {
					continue
				}
				for earlier, some := range ever {
					if lastCycle == 0 && earlier < cycle {
						condemned = condemned.Or(some)
					}
				}
				unmarked := (&packdir.Pack{Reclaimed: swept.Slots}).ReclaimedSlots()
				slots, ever[cycle] = slots.Or(condemned.AndNot(rescued).And(unmarked)), ever[cycle].Or(unmarked)
				condemned, rescued, lastCycle = unmarked, nil, cycle
			}
		}
	}
	return slots
}
