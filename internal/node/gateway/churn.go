package gateway

import (
	"context"
	"path"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// comparePatience is how long a comparison waits for one read of an earlier backup.
const comparePatience = site.CallTimeout / 2

// newcomer is a backup that is about to be committed or parked.
type newcomer struct {
	tree.Surveyed
	source   string
	series   uint32
	manifest *api.Manifest
	// deserted is as in a CommitRequest.
	deserted [][]byte
}

// compare holds a new backup against its predecessor (R30), and refuses it if a folder has been emptied since (R17).
// A mark is not worth losing a backup for. So if the predecessor cannot be read, the Comparison is empty, and policies spare it.
func (g *Gateway) compare(ctx context.Context, n newcomer) (none catalog.Comparison, _ error) {
	if len(n.deserted) > len(n.manifest.Paths)+1 {
		return none, vault.Errorf(vault.Invalid, "the backup calls more folders empty than it names")
	}
	state, release := g.Log.Snapshot()
	last := catalog.LastInSeries(state, n.source, n.series)
	release()
	if last == nil {
		return none, nil
	}
	compared, emptied, err := g.compareWith(ctx, n, last)
	if err != nil {
		g.Logger.Debug("a new backup could not be compared with the one before it", "earlier", last.ID(), "error", err)
	}
	if emptied >= 0 {
		return none, api.ErrEmptied(path.Join(n.manifest.TopFolder(), string(n.deserted[emptied])))
	}
	return compared, nil
}

// compareWith also returns which of the deserted folders had contents, or -1.
func (g *Gateway) compareWith(ctx context.Context, n newcomer, last *catalog.Backup) (compared catalog.Comparison, emptied int, err error) {
	refs, err := g.Twin.Refs(last.ID())
	if err != nil {
		return compared, -1, err
	}
	if len(n.deserted) == 0 && n.Within(refs) {
		return catalog.Comparison{Last: last}, -1, nil
	}
	earlier, err := g.treeWith(ctx, last, refs)
	if err != nil {
		return compared, -1, err
	}
	reader := tree.NewReader(ctx, earlier.Root, earlier.Fetch)
	for i, folder := range n.deserted {
		had, err := reader.HasContents(string(folder))
		if err != nil {
			return compared, -1, err
		}
		if had {
			return compared, i, nil
		}
	}
	compared, err = comparison(ctx, n.Surveyed, earlier, last)
	return compared, -1, err
}

func comparison(ctx context.Context, now, earlier tree.Surveyed, last *catalog.Backup) (catalog.Comparison, error) {
	fresh, err := now.NewSince(ctx, earlier)
	if err != nil {
		return catalog.Comparison{}, err
	}
	return catalog.Comparison{Last: last, NewBytes: fresh.Bytes, ChangedFiles: fresh.Files}, nil
}

// treeOf opens a backup, which may be parked.
func (g *Gateway) treeOf(ctx context.Context, b *catalog.Backup) (tree.Surveyed, error) {
	refs, err := g.Twin.Refs(b.ID())
	if err != nil {
		return tree.Surveyed{}, err
	}
	return g.treeWith(ctx, b, refs)
}

// treeWith is treeOf for a caller that has the refs.
func (g *Gateway) treeWith(ctx context.Context, b *catalog.Backup, refs refset.Set) (t tree.Surveyed, err error) {
	t.Refs = refs
	t.Fetch = func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, comparePatience)
		defer cancel()
		return g.Chunks(packs.Backup)(ctx, pointers)
	}
	ctx, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	manifest, err := g.Manifest(ctx, b)
	if err != nil {
		return t, err
	}
	t.Root, err = vault.ParsePointer(manifest.Root)
	return t, err
}
