//go:build unix

package once_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_F43(t *testing.T) {
	var repeated error
	disk, data := t.TempDir()+"/disk", slices.Concat(segment(1), make([]byte, 8<<20))
	require.NoError(t, os.WriteFile(disk, segment(1), 0o600))
	require.NoError(t, os.Truncate(disk, int64(len(data))))
	withArchive(t, func(t *testing.T, a archive) {
		_, err := a.Client("east").Backup(t.Context(), client.Image("disk", disk), client.BackupOptions{Source: source})
		require.NoError(t, err)
		_, repeated = a.save("east", "disk", data, once)
	})
	knowntest.Expect(t, repeated == nil, "the same bytes again exit 0, however the first backup cut them")
}
