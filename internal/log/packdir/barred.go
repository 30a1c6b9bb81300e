package packdir

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Shards are stored first and logged later, and nothing bounds the time in between. So a node that is leaving is
// barred in its cell's log before its shards are counted for the last time. A command that was logged before the bar
// is in that count, and one that comes after it gives the node no shard, of a pack or of a key.

var barredKey = key(barredTable, nil)

// BarredNodes returns the nodes that may be given no more shards. Those that have left stay among them.
func BarredNodes(r rsm.Reader) *Barred {
	barred := new(Barred)
	mustRead(barred.UnmarshalVT(r.Get(barredKey)))
	return barred
}

// CheckHolders fails as Busy if one of the nodes is barred. The caller then stores the shards anew.
func CheckHolders(r rsm.Reader, nodes ...uint32) error {
	if r.Get(barredKey) == nil {
		return nil
	}
	for _, node := range BarredNodes(r).Nodes {
		if slices.Contains(nodes, node) {
			return vault.Errorf(vault.Busy, "node %d began to leave its cell while it was given a shard", node)
		}
	}
	return nil
}

// bar replaces the list, unless another has replaced the one that it was made from.
func (d *directory) bar(c *Barred) {
	if c.Revision == BarredNodes(d.store).Revision+1 {
		d.store.Set(barredKey, encode(c))
	}
}
