package restore

import (
	"fmt"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// folderAttributeBudget bounds the extended attributes of the folders that are remembered. Any more are read again.
const folderAttributeBudget = 32 << 20

// remember keeps a folder's entry apart from the leaf that it came in.
func (j *job) remember(e *tree.Entry) {
	kept := *e
	kept.Path, kept.User, kept.Group, kept.Xattrs = strings.Clone(e.Path), strings.Clone(e.User), strings.Clone(e.Group), nil
	size := tree.XattrBytes(e.Xattrs)
	if size > 0 && kept.Path != "" && j.folderAttributes+size > folderAttributeBudget {
		j.shed[kept.Path] = true
	} else {
		j.folderAttributes += size
		for _, xattr := range e.Xattrs {
			kept.Xattrs = append(kept.Xattrs, tree.Xattr{Name: strings.Clone(xattr.Name), Value: strings.Clone(xattr.Value)})
		}
	}
	if j.folders[kept.Path] = &kept; kept.Path == "" {
		j.reach.setTop(&kept)
	}
}

// withAttributes returns a remembered folder's whole entry.
func (j *job) withAttributes(e *tree.Entry) (*tree.Entry, error) {
	if !j.shed[e.Path] {
		return e, nil
	}
	whole, err := j.snapshot.Lookup(e.Path)
	if err != nil {
		return nil, fmt.Errorf("read the folder's attributes again: %w", err)
	}
	return whole, nil
}
