package snapshot

import (
	"errors"
	"io"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Change is a path at which two backups differ.
type Change struct {
	Old, New *tree.Entry // nil where the path is absent
	// Content is set if both are there and differ in kind, bytes, target or device
	// number. If both are there and it is not set, only their metadata differs.
	Content bool
}

// Diff reports the changes from one backup to another, in path order. It reads data only of files with holes,
// and of images that were saved by a dirty bitmap.
func Diff(from, to *Snapshot, report func(Change) error) error {
	var err error
	if from.root.Key != to.root.Key {
		err = diffTrees(from, to, report)
	}
	return to.Finish(from.Finish(err))
}

func diffTrees(from, to *Snapshot, report func(Change) error) error {
	before, after := cursor{snapshot: from, reader: from.reader()}, cursor{snapshot: to, reader: to.reader()}
	for {
		if err := before.fill(); err != nil {
			return err
		}
		if err := after.fill(); err != nil {
			return err
		}
		var change Change
		if before.at != nil && (after.at == nil || tree.Compare(before.at.Path, after.at.Path) <= 0) {
			change.Old, before.at = before.at, nil
		}
		if after.at != nil && (change.Old == nil || change.Old.Path == after.at.Path) {
			change.New, after.at = after.at, nil
		}
		if change.Old == nil && change.New == nil {
			return nil
		}
		if change.Old != nil && change.New != nil {
			same, err := sameContent(from, to, change.Old, change.New)
			if err != nil {
				return err
			}
			if change.Content = !same; same && sameMetadata(change.Old, change.New) {
				continue
			}
		}
		if err := report(change); err != nil {
			return err
		}
	}
}

// cursor holds a tree's next entry, or nil once that is taken or the tree has ended.
type cursor struct {
	snapshot *Snapshot
	reader   *tree.Reader
	at       *tree.Entry
}

func (c *cursor) fill() (err error) {
	if c.at == nil {
		if c.at, err = c.snapshot.nextKept(c.reader); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		c.at = withoutACLCopies(c.at)
	}
	return c.snapshot.EnsureLease()
}

func sameMetadata(a, b *tree.Entry) bool {
	return a.Implied && b.Implied ||
		a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID && a.ModTime.Equal(b.ModTime) && slices.Equal(a.Xattrs, b.Xattrs)
}

func sameContent(from, to *Snapshot, a, b *tree.Entry) (bool, error) {
	if a.Kind != b.Kind || a.Size != b.Size || a.Target != b.Target || a.Major != b.Major || a.Minor != b.Minor {
		return false, nil
	}
	if a.Content.Equal(b.Content) {
		return true, nil
	}
	return tree.SameBytes(from.ctx, from.stored(a), to.stored(b))
}

func (s *Snapshot) stored(file *tree.Entry) tree.Stored {
	return tree.Stored{Content: file.Content, Nodes: s.chunks.Tree, Chunk: s.Chunk}
}
