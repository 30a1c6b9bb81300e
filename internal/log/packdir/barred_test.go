package packdir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestABarredNodeIsGivenNoShard(t *testing.T) {
	f := &fixture{t: t}
	f.do(register(1, 4, 0))
	first := Get(&f.store, slot(1, 0).Pack)
	merge, _ := f.planMerge(3, []*Pack{first})
	holder := merge.Merge.Pack.Stripe.Nodes[0]
	move := &Command{Relocate: &Relocate{To: 9, Begun: f.index, Moves: []*Move{{Pack: first.Id, Shard: 1, From: 2}}}}
	bar := &Command{Bar: &Barred{Revision: 1, Nodes: []uint32{holder, 6, 9}}}

	f.do(bar)
	for _, refused := range []*Command{register(2, 4, f.index), move, merge} {
		_, err := f.try(refused)
		require.ErrorIs(t, err, vault.Busy)
	}
	f.do(register(1, 4, 0)) // a repeat gives nobody anything

	free := &Command{Bar: &Barred{Revision: 2}}
	f.do(free, bar)
	f.do(register(2, 4, f.index), move, merge)

	f.do(&Command{Bar: &Barred{Revision: 3, Nodes: []uint32{9}}}, free)
	require.ErrorIs(t, CheckHolders(&f.store, 8, 9), vault.Busy, "a late copy of an earlier list has freed the node")
}
