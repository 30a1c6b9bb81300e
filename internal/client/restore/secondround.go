package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// secondRound stages some paths anew, each in a folder from which it can be renamed, and adds them to the merge.
// What the first round has replaced stays in its stagings, so that an erasure can still undo both.
func (j *job) secondRound(top *merged) error {
	err := j.emptyStaging(j.staging)
	for _, v := range j.volumes {
		err = cmp.Or(err, j.emptyStaging(v.staging))
	}
	if err == nil {
		j.late = nil // their list has just gone
		slices.SortFunc(j.again, tree.Compare)
		j.todo, j.repeating, j.resuming, j.staged = j.again, true, false, nil
		j.firstVolumes, j.volumes = j.volumes, map[string]*volume{}
		err = j.snapshot.Finish(j.stage())
		maps.Copy(j.firstVolumes, j.volumes)
		j.volumes = j.firstVolumes
	}
	if err == nil {
		err = j.checkStaged()
	}
	if err = cmp.Or(err, j.stageMergedFolders(top)); err != nil {
		return err
	}
	return j.merge(top)
}

// emptyStaging removes all but what the merge has replaced.
func (j *job) emptyStaging(staging handle) error {
	names, err := staging.names()
	for i := 0; err == nil && i < len(names); i++ {
		if names[i] != j.root.trail.slipName() && !j.isKept(names[i]) {
			err = removeAll(staging, names[i])
		}
	}
	if err != nil {
		return fmt.Errorf("empty the staging folder: %w", err)
	}
	return nil
}

// stageMergedFolders gives each folder that the first round has merged its place in the staging again.
func (j *job) stageMergedFolders(in *merged) (err error) {
	for _, m := range in.below {
		failure := whileUnlocked(in.from, func() error { return in.from.mkdir(m.name) })
		if failure == nil || errors.Is(failure, fs.ErrExist) {
			failure = j.withinStaged(in, m, func() error { return j.stageMergedFolders(m) })
		}
		err = cmp.Or(err, failure)
	}
	return err
}
