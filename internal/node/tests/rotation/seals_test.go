package rotation

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

func TestAR11_TheClusterConfirmsOnlyItsOwnArchives(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		h.Save("east", "pc")
		keyFile := filepath.Join(t.TempDir(), "vault.key")
		recipient, err := client.GenerateArchiveKey(keyFile)
		require.NoError(t, err)
		key, err := client.ReadArchiveKey(keyFile)
		require.NoError(t, err)
		write := func(dir string) {
			options := client.ArchiveOptions{Sources: []string{"*"}, All: true, Recipient: recipient}
			h.Must(h.Client("").WriteArchive(h.Ctx, "jan", dir, options))
		}
		forgedDir, trueDir := t.TempDir(), t.TempDir()
		h.inACopy(func(*config.Cluster) { write(forgedDir) })
		write(trueDir)

		for dir, isGenuine := range map[string]bool{trueDir: true, forgedDir: false} {
			folder, err := client.OpenArchive(dir, key)
			require.NoError(t, err)
			confirmed, err := h.Client("").ConfirmArchive(h.Ctx, folder)
			folder.Close()
			require.NoError(t, err)
			require.Equal(t, isGenuine, confirmed)
		}
	})
}
