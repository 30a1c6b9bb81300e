package restore

import (
	"errors"
	"fmt"
	"strings"
)

// findPartedLinks names each hard link that has come back as a file of its own. That can happen only where the
// destination needed several stagings: no link crosses a mount, or leads into an XFS quota project.
// It looks at what is in place, since two mounts may also show one folder.
func (j *job) findPartedLinks() (parted []partedLink, _ error) {
	oneStaging := len(j.volumes) == 0 && !j.repeating
	if oneStaging || !j.hasLinks || j.result.Missed > 0 { // after a miss, something else may stand at a name
		return nil, nil
	}
	type firstName struct {
		path string
		file fileID
	}
	firsts := map[inodeKey]firstName{}
	for e, err := range j.snapshot.Entries(j.selection, true) {
		if err != nil {
			return nil, err
		}
		key, linked, err := j.snapshot.LinkKey(e)
		if err == nil && linked {
			j.atPath(j.root, e.Path, func(_ handle, _ string, found status) {
				hash, file := hashInode(key, nil), fileID{found.device, found.inode}
				if first, seen := firsts[hash]; !seen {
					firsts[hash] = firstName{strings.Clone(e.Path), file}
				} else if first.file != file {
					why := fmt.Errorf("%w, and not a hard link to %q", errPartedLink, first.path)
					parted = append(parted, partedLink{strings.Clone(e.Path), why})
				}
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return parted, nil
}

type partedLink struct {
	path string
	why  error
}

var errPartedLink = errors.New("it is restored, but the destination's volumes make it a file of its own")
