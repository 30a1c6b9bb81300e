package packdir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestALongListOfLossesTravelsInPartsAndReplacesOnlyItsCells(t *testing.T) {
	const packs = 20_000
	var owner, other rsm.Mem
	apply := func(to *rsm.Mem, c *Command) {
		_, err := Apply(to, &rsm.Entry{Emit: func([]byte) {}}, c.Encode())
		require.NoError(t, err)
	}
	for i := range packs {
		id := vault.NewPackID(1, int64(i), 0)
		apply(&owner, &Command{Register: &Register{Pack: &Pack{Id: id[:], Slots: 2, Stripe: &Stripe{Nodes: []uint32{1}, DataShards: 1}}}})
		apply(&owner, &Command{MarkLost: &MarkLost{Pack: id[:]}})
	}
	elsewhere := refset.Of(vault.Ref{Pack: vault.NewPackID(2, 0, 1)}).Encode()
	apply(&other, &Command{Listing: &Listing{From: []byte{0, 2}, To: []byte{0, 3}, Refs: elsewhere}})
	parts := OwnLosses(&owner, 1)
	require.Greater(t, len(parts), 1)
	for _, part := range parts {
		require.False(t, part.Applied(&other))
		apply(&other, &Command{Listing: part})
		require.True(t, part.Applied(&other))
	}
	require.EqualValues(t, packs+1, ListedLosses(&other))

	apply(&other, &Command{Listing: OwnLosses(&rsm.Mem{}, 1)[0]})
	require.EqualValues(t, 1, ListedLosses(&other))
	require.True(t, ReachesLoss(&other, elsewhere))
}
