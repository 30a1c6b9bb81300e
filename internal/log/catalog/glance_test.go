package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAGlanceAgreesWithTheDecodedBackup(t *testing.T) {
	require.False(t, glanceAt(nil).live)
	rapid.Check(t, func(t *rapid.T) {
		number, flag := func() uint64 { return rapid.Uint64().Draw(t, "number") }, func() bool { return rapid.Bool().Draw(t, "flag") }
		b := &Backup{
			Source: rapid.String().Draw(t, "source"), Files: number(), LogicalBytes: number(), Order: number(), Sequence: FirstSequence,
			Damaged: flag(), Incomplete: flag(), Holds: []*api.Hold{{Name: "case"}}, Made: &Moment{Ticks: number()},
			Wraps: []*Wrap{{}, {Secret: number(), Nodes: []uint32{3, 1}}},
		}
		if flag() {
			b.Gone = &Tombstone{}
		}
		g := glanceAt(encode(b))
		require.Equal(t, []any{b.Gone == nil, b.Damaged, b.Source, b.Files}, []any{g.live, g.damaged, string(g.source), g.files})
		for s := range vault.Sites {
			require.Equal(t, encode(b.Wraps[s]), g.wraps[s])
		}
	})
}
