package recovery

import (
	"maps"
	"slices"
	"strings"
)

// The parts of one plan have a journal each, but one set of choices. A source's machine may have saved a blank backup since
// the plan began, and "recover --only" must not take that. Journals of other clusters have no say in it.

// AdoptChoice takes over a choice that this recovery has yet to make, from an unfinished part of the same plan.
func (j *Journal) AdoptChoice(source, choice string) {
	j.mu.Lock()
	_, own := j.records[choice]
	j.mu.Unlock()
	if own || j.file == nil || j.plan == "" {
		return
	}
	for _, part := range []string{j.partKey(wholePlan), j.partKey(source)} {
		at := slices.IndexFunc(j.siblings, func(theirs records) bool { return theirs.has(part) && theirs.has(choice) })
		if at < 0 {
			continue
		}
		theirs := j.siblings[at]
		for key, r := range theirs {
			if strings.HasPrefix(key, horizonMark(choice)) {
				j.Note(key, r)
			}
		}
		j.Note(choice, theirs[choice])
		j.readOn()
		return
	}
}

func (all records) has(key string) bool {
	_, has := all[key]
	return has
}

// isOfOtherCluster takes the key by which Bind has named this recovery's cluster. Journals of old releases name none.
func (all records) isOfOtherCluster(own string) bool {
	return own != "" && slices.ContainsFunc(slices.Collect(maps.Keys(all)), func(key string) bool {
		return strings.HasPrefix(key, clusterMark) && key != own && all[key].Stage != Dropped
	})
}
