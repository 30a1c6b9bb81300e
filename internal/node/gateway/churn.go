package gateway

import (
	"context"
	"iter"
	"path"
	"time"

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

// The search for an earlier backup that can be read ends after so many, or after so long.
const mostTries, tryFor = 8, time.Second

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
// A mark is not worth losing a backup for. If the predecessor cannot be read, an earlier one stands in, and policies spare both.
func (g *Gateway) compare(ctx context.Context, n newcomer) (none catalog.Comparison, _ error) {
	if len(n.deserted) > len(n.manifest.Paths)+1 {
		return none, vault.Errorf(vault.Invalid, "the backup calls more folders empty than it names")
	}
	for last := range g.latest(n.source, n.series) {
		compared, emptied, err := g.compareWith(ctx, n, last)
		if emptied >= 0 {
			return none, api.ErrEmptied(path.Join(n.manifest.TopFolder(), string(n.deserted[emptied])))
		}
		if err == nil {
			compared.Suspect = none.Suspect
			return compared, nil
		}
		g.Logger.Debug("a new backup could not be compared with an earlier one", "earlier", last.ID(), "error", err)
		none.Suspect = len(n.deserted) > 0
	}
	return none, nil
}

// latest yields a series' last few backups, the newest first, for a caller that wants one which it can read.
// It ends early once the tries have been slow.
func (g *Gateway) latest(source string, series uint32) iter.Seq[*catalog.Backup] {
	return func(yield func(*catalog.Backup) bool) {
		var b *catalog.Backup
		for tries, began := 0, time.Now(); tries < mostTries && time.Since(began) < tryFor; tries++ {
			state, release := g.Log.Snapshot()
			b = catalog.LastBefore(state, source, series, b)
			release()
			if b == nil || !yield(b) {
				return
			}
		}
	}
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
