package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGlanceAgreesWithTheRecord(t *testing.T) {
	_, live := glanceAt(nil)
	require.False(t, live)
	for _, b := range []*Backup{
		{Source: "laptop", Files: 300, LogicalBytes: 7, Wraps: []*Wrap{{Secret: 2}}, Series: 9},
		{Source: "db", Damaged: true, Incomplete: true},
		{Sequence: 2, Gone: &Tombstone{}},
	} {
		g, live := glanceAt(encode(b))
		require.Equal(t, b.Gone == nil, live)
		require.Equal(t, []any{b.Source, b.Files, b.Damaged}, []any{string(g.source), g.files, g.damaged})
	}
}
