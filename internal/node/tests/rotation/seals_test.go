package rotation

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// twoArchives rotates the secret, and returns archives of one name that the cluster and the old secret have sealed.
func (h *hospital) twoArchives() (genuine, forged *client.ArchiveFolder) {
	h.Save("east", "pc")
	keyFile := filepath.Join(h.T.TempDir(), "vault.key")
	recipient, err := client.GenerateArchiveKey(keyFile)
	require.NoError(h.T, err)
	key, err := client.ReadArchiveKey(keyFile)
	require.NoError(h.T, err)
	write := func() *client.ArchiveFolder {
		dir := h.T.TempDir()
		options := client.ArchiveOptions{Sources: []string{"*"}, All: true, Recipient: recipient}
		h.Must(h.Client("").WriteArchive(h.Ctx, "jan", dir, options))
		folder, err := client.OpenArchive(dir, key)
		require.NoError(h.T, err)
		h.T.Cleanup(folder.Close)
		return folder
	}
	h.inACopy(func(*config.Cluster) { forged = write() })
	return write(), forged
}

func (h *hospital) confirms(folder *client.ArchiveFolder) bool {
	confirmed, err := h.Client("").ConfirmArchive(h.Ctx, folder)
	require.NoError(h.T, err)
	return confirmed
}

func TestAR11_TheClusterConfirmsOnlyItsOwnArchives(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		genuine, forged := h.twoArchives()
		require.True(t, h.confirms(genuine))
		require.False(t, h.confirms(forged))
	})
}

func TestTD3_AnImportConfirmsNoArchive(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		genuine, forged := h.twoArchives()
		h.Must(h.Client("").ImportArchive(h.Ctx, forged, client.ImportOptions{As: "found"}))
		require.False(t, h.confirms(forged))

		_, _, err := h.Client("").RetireArchive(h.Ctx, "found")
		require.NoError(t, err)
		require.False(t, h.confirms(forged))
		require.True(t, h.confirms(genuine))
	})
}
