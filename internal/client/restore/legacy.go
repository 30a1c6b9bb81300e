package restore

import (
	"slices"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// legacyRule is for a mount whose volume was not recorded, as by release 0.5.0. That marked the mounts which
// its walk crossed into, but a named folder or a file only if it was a mount without contents.
func (j *job) legacyRule(e *tree.Entry, now twin, guarded bool) mountRule {
	stillMounted := now.mounted && now.inode == e.Inode
	closed := e.Mode&0o777 == 0
	keepsFolders := closed || e.Path == "" || guarded && !stillMounted
	return mountRule{
		keepsExtras:  true,
		keepsFiles:   e.Kind != tree.Dir,
		keepsFolders: keepsFolders,
		quietIfEmpty: keepsFolders,
		outOfReach:   e.Path != "" && !slices.Contains(j.reach.named, e.Path),
	}
}
