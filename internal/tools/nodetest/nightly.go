package nodetest

import (
	"context"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// Nightly backs a folder up at west, as a machine with a cache does.
type Nightly struct {
	*Steered
	cache  MapCache
	Folder Archive
}

// BackUp backs up the folder as it is now.
func (n *Nightly) BackUp(ctx context.Context, source string) (*client.BackupResult, error) {
	return n.backUp(ctx, client.BackupOptions{Source: source})
}

func (n *Nightly) backUp(ctx context.Context, options client.BackupOptions) (*client.BackupResult, error) {
	from := n.ClientWith(client.Options{Site: "west", Cache: &n.cache, Network: &n.Network})
	return from.Backup(ctx, client.FromFS(n.Folder), options)
}

// MustBackUp is BackUp that must succeed.
func (n *Nightly) MustBackUp(source string) *client.BackupResult {
	saved, err := n.BackUp(n.T.Context(), source)
	require.NoError(n.T, err)
	return saved
}

// Spread adds files until the source's last backup has chunks in the other cell, and returns east's two cells.
func (n *Nightly) Spread(source string) (own, other []*Machine) {
	for spread := false; !spread; {
		n.Folder.Files++
		// With a limit it opens an upload, whose packs go to the cells in turn. Those of groups stay in one cell for long.
		saved, err := n.backUp(n.T.Context(), client.BackupOptions{Source: source, BytesPerSecond: 1 << 40})
		require.NoError(n.T, err)
		cell := saved.ID.Cell()
		time.Sleep(time.Second)
		own, other = n.Site(0)[int(cell)*config.MinCellNodes:][:config.MinCellNodes], n.Site(0)[int(1-cell)*config.MinCellNodes:][:config.MinCellNodes]
		n.View(own[0], func(r rsm.Reader) {
			refs, err := catalog.Union(catalog.Newest(r, source).EncodedRefs(r))
			require.NoError(n.T, err)
			spread = refs.ByCell()[1-cell].Len() > 100
		})
	}
	return own, other
}
