package compare

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// countReturned counts the files that were gone, and have come back with other contents (R30). fresh is what none of
// the earlier backups has. Only the paths tell such files from those of a spool that has emptied and filled again.
func (s *Service) countReturned(ctx context.Context, n Newcomer, fresh catalog.Amount, earlier []*openBackup, c *catalog.Comparison) error {
	state, release := s.Log.Snapshot()
	formers := c.BeforeLosses(state, fresh)
	release()
	for _, c.Former = range formers {
		if err := s.countSinceFormer(ctx, n, earlier, c); err != nil || c.MuchHasReturned() {
			return err
		}
	}
	return nil
}

func (s *Service) countSinceFormer(ctx context.Context, n Newcomer, earlier []*openBackup, c *catalog.Comparison) error {
	former, err := s.openWhole(ctx, c.Former)
	if err != nil {
		return err
	}
	s.locate(ctx, n)
	returned, err := n.NewAmong(ctx, cameBack(former, earlier), append(treesOf(earlier), former.tree)...)
	c.Returned = catalog.Amount(returned)
	return err
}

// cameBack returns a test for whether a file is one that a former backup has, and that some later ones lack.
func cameBack(former *openBackup, later []*openBackup) func(string) (bool, error) {
	return func(file string) (bool, error) {
		// Ransomware often adds an extension.
		for _, name := range slices.Compact([]string{strings.TrimSuffix(file, path.Ext(file)), file}) {
			if gone, err := wasGone(name, former, later); gone || err != nil {
				return gone, err
			}
		}
		return false, nil
	}
}

// wasGone reports whether one backup has a file that all of some later ones lack.
func wasGone(file string, former *openBackup, later []*openBackup) (bool, error) {
	gone, err := former.hasFile(file)
	for i := 0; i < len(later) && gone && err == nil; i++ {
		var has bool
		has, err = later[i].hasFile(file)
		gone = !has
	}
	return gone, err
}

func (b *openBackup) hasFile(path string) (bool, error) {
	entry, err := b.reader.Lookup(path)
	if vault.KindOf(err) == vault.NotFound {
		return false, nil
	}
	return err == nil && entry.Kind == tree.File, err
}
