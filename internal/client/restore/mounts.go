package restore

import (
	"errors"
	"strings"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A mount hides what has its path. So where a backup saw a mount, it speaks only for that volume.
//
// For example, a sandbox lays a tmpfs over /var, and a backup saves that. Outside the sandbox /var is another
// folder, whose files are in no backup. A rollback there must not delete or replace them, or give /var the
// mode of the tmpfs. It cannot tell this from a replaced disk, so it names what stays, and the user can
// choose the folder by its path to roll it back all the same.

var errOtherVolume = errors.New("the backup saw another volume here, which may have hidden this, so it stays: " +
	"to roll it back all the same, name the backup's folder with --path (. is the top)")

// mountRule says what stays as it is, from an entry that the tree marks as a mount down to the next such entries.
// The zero value is for the very volume that was saved.
type mountRule struct {
	keepsExtras  bool // what the backup lacks
	keepsFiles   bool // what the backup would replace
	keepsFolders bool // their owners, modes and attributes
	// outOfReach has Delete pass the folder over, without naming what is in it.
	outOfReach bool
	// quietIfEmpty has a folder keep its metadata without a miss, if the backup has nothing in it.
	quietIfEmpty bool
}

// mountMarks holds the rules for a destination. The survey fills it, before anything changes.
type mountMarks struct {
	dest    string
	matcher *source.Matcher
	rules   map[string]mountRule // by path
	spared  uint64               // counts the misses that are errOtherVolume
}

// at returns the rule of the nearest marked entry at or above a path.
func (m *mountMarks) at(path string) mountRule {
	for len(m.rules) > 0 {
		if rule, marked := m.rules[path]; marked || path == "" {
			return rule
		}
		path, _ = tree.Split(path)
	}
	return mountRule{}
}

// matched reports whether a path is marked, and is to be rolled back.
func (m *mountMarks) matched(path string) bool {
	rule, marked := m.rules[path]
	return marked && rule == mountRule{}
}

// noteMark takes each entry, and what stands at its path.
func (j *job) noteMark(e *tree.Entry, now twin) {
	if !j.Overwrite || !e.ChangeTime.Equal(tree.MountPoint) {
		return
	}
	if j.marks.rules == nil {
		j.marks.rules, j.marks.matcher = map[string]mountRule{}, source.NewMatcher(j.snapshot.Manifest, j.marks.dest)
	}
	j.marks.rules[strings.Clone(e.Path)] = j.ruleFor(e, now)
}

func (j *job) ruleFor(e *tree.Entry, now twin) mountRule {
	matcher := j.marks.matcher
	// An overwrite of a copy, or of another machine, meets nothing that the mount hid.
	guarded := j.Delete || matcher.InPlace()
	switch {
	case j.isChosen(e.Path):
		return mountRule{}
	case !matcher.Knows(e.Path):
		return j.legacyRule(e, now, guarded)
	case now.err == nil && now.kind == e.Kind && matcher.Matches(e):
		return mountRule{}
	case j.wasBlank: // what stands there came with this restore, or later, so no mount hid it
		return mountRule{keepsExtras: true}
	}
	return mountRule{keepsExtras: true, keepsFiles: guarded, keepsFolders: guarded}
}

// isChosen reports whether the user has named a path, or only paths in it.
func (j *job) isChosen(path string) bool {
	if path == "" {
		return len(j.Paths) > 0
	}
	above, _ := tree.Split(path)
	return !j.selection.Contains(above)
}
