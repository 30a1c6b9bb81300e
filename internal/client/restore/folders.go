package restore

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// folderAttributeBudget bounds the extended attributes of the folders that are remembered. Any more are read again.
const folderAttributeBudget = 32 << 20

// bare returns a folder's entry without its attributes, and apart from the leaf that it came in.
func bare(e *tree.Entry) *tree.Entry {
	kept := *e
	kept.Path, kept.User, kept.Group, kept.Xattrs = strings.Clone(e.Path), strings.Clone(e.User), strings.Clone(e.Group), nil
	return &kept
}

// remember keeps a folder's entry for the merge.
func (j *job) remember(e *tree.Entry) {
	kept := bare(e)
	size := tree.XattrBytes(e.Xattrs)
	if size > 0 && kept.Path != "" && j.folderAttributes+size > folderAttributeBudget {
		j.shed[kept.Path] = true
	} else {
		j.folderAttributes += size
		for _, xattr := range e.Xattrs {
			kept.Xattrs = append(kept.Xattrs, tree.Xattr{Name: strings.Clone(xattr.Name), Value: strings.Clone(xattr.Value)})
		}
	}
	if j.folders[kept.Path] = kept; kept.Path == "" {
		j.reach.setTop(kept)
	}
}

// stagedAttributeBudget bounds those of the folders that the stager's walk is in.
const stagedAttributeBudget = 8 << 20

// weigh has a folder's node let go of its attributes if it lies in too many others.
func (n *node) weigh() {
	size := tree.XattrBytes(n.entry.Xattrs)
	if n.held = n.parent.held + size; n.held > stagedAttributeBudget || size == 0 {
		n.entry, n.held, n.shed = bare(n.entry), n.parent.held, size > 0
	}
}

// withAttributes returns a folder's whole entry.
func (j *job) withAttributes(e *tree.Entry, shed bool) (*tree.Entry, error) {
	if !shed {
		return e, nil
	}
	if name := j.setAside[e.Path]; name != "" {
		whole := *e
		return &whole, gob.NewDecoder(bytes.NewReader(readOwn(j.staging, name))).Decode(&whole.Xattrs)
	}
	whole, err := j.snapshot.Lookup(e.Path)
	if err != nil {
		return nil, fmt.Errorf("read the folder's attributes again: %w", err)
	}
	return whole, nil
}
