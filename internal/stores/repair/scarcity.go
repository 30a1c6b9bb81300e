package repair

import (
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// A lost shard can go only to a node that has none of its pack. With two nodes of eight down, that leaves two nodes,
// and both may be full while the other four have room. If the pack is exposed, which means that it has no parity left,
// such a node moves shards of other packs to those cellmates (see relief.go), and repairs it in the room that this frees.
//
// Meanwhile the cellmates take over only shards of exposed packs. Any other takeover would use up their room, and also
// leave one pack fewer of which they could accept a shard.

// scarceGrace is how long repair must have stood still before shards move. A second successor steps in sooner, and costs less.
const scarceGrace = stallGrace + 5*auditTick

// scarcity is what an audit found out about this node's room for exposed packs. It is zero if there are none.
type scarcity struct {
	exposed      bool  // the cell has such packs
	keepsReserve bool  // their repair must leave the reserve to backups
	neededBytes  int64 // for all those that this node could repair
	stuck        bool  // they do not fit, and repair has stood still for scarceGrace
}

// scarcityOf judges an audit's findings, before the jobs that do not fit are left out.
func (r *reserve) scarcityOf(found findings, stalled bool) scarcity {
	if len(found.exposed) == 0 || !r.applies {
		return scarcity{}
	}
	judged := scarcity{exposed: true, keepsReserve: !r.twinGone, neededBytes: found.standby}
	for _, j := range found.jobs {
		if j.urgent() {
			judged.neededBytes += shardBytes(j.pack)
		}
	}
	judged.stuck = stalled && judged.neededBytes > 0 && judged.surplus(r.store.Space()) <= 0
	return judged
}

// tablePart is the most that a shard's table is taken to add to its data.
const tablePart = 8

// surplus returns the room that the node would have left after all those repairs.
func (c scarcity) surplus(space shard.Space) int64 {
	room := space.TakeoverRoom()
	if c.keepsReserve {
		room = site.SpareRoom(space.Used, space.Free)
	}
	return room - c.neededBytes - c.neededBytes/tablePart
}

// bytesToFree returns how much the node should move to its cellmates.
func (c scarcity) bytesToFree(space shard.Space) int64 {
	if !c.stuck {
		return 0
	}
	return max(1-c.surplus(space), 0)
}

// mayGetStuck reports whether some exposed pack can go only to nodes that report no surplus.
func (r *roster) mayGetStuck(exposed placements, replies map[uint32]*HealthReply) bool {
	for holders := range exposed {
		successors, full := 0, 0
		for node, alive := range r.keeping {
			if !alive || slices.Contains(holders[:], node) {
				continue
			}
			successors++
			if reply := replies[node]; reply != nil && reply.Room == 0 {
				full++
			}
		}
		if successors > 0 && full == successors {
			return true
		}
	}
	return false
}
