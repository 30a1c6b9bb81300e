package nodetest

import (
	"bytes"
	"io"
	"iter"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

// ContentsOf returns a backup's files by path.
func ContentsOf(t *testing.T, c *client.Client, id client.BackupID) map[string]string {
	files := map[string]string{}
	require.NoError(t, c.Read(t.Context(), id, client.ReadOptions{}, func(e *client.Entry, content io.Reader) (err error) {
		var raw []byte
		if e.Kind == client.File {
			raw, err = io.ReadAll(content)
		}
		files[e.Path] = string(raw)
		return err
	}))
	return files
}

// Restores asserts that a backup of a stream has these bytes.
func Restores(t *testing.T, from *client.Client, id client.BackupID, want []byte) {
	var got bytes.Buffer
	if assert.NoError(t, from.WriteFile(t.Context(), &got, id, "data", client.ReadOptions{})) {
		assert.True(t, bytes.Equal(want, got.Bytes()), "backup %v has other bytes", id)
	}
}

// Collect gathers a listing.
func Collect[T any](t *testing.T, items iter.Seq2[T, error]) (all []T) {
	for item, err := range items {
		require.NoError(t, err)
		all = append(all, item)
	}
	return all
}
