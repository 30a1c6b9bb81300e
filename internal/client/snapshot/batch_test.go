package snapshot

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A restore takes a part that starts at 0 and is the last for a whole file, which no other worker makes.
func TestAttributesThatFillABatchCutNoEmptyPart(t *testing.T) {
	var parts []Part[string]
	batcher := NewBatcher(&Snapshot{}, func(batch *Batch[string]) error {
		parts = append(parts, batch.Parts...)
		return nil
	})
	laden := &tree.Entry{Xattrs: []tree.Xattr{{Name: "user.fork", Value: strings.Repeat("r", batchAttributeBytes)}}}
	content := tree.Content{Extents: []tree.Extent{{Length: 1}}}
	require.NoError(t, batcher.Add(t.Context(), "file", laden, content))
	require.NoError(t, batcher.Flush())
	require.Equal(t, []Part[string]{{Item: "file", Extents: content.Extents, Last: true}}, parts)
}
