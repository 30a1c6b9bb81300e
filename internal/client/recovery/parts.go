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
	j.choices = append(j.choices, sourceChoice{source, choice})
	j.mu.Unlock()
	if own || j.file == nil || j.plan == "" {
		return
	}
	for _, part := range []string{j.partKey(wholePlan), j.partKey(source)} {
		at := slices.IndexFunc(j.siblings, func(theirs records) bool { return theirs.offers(part, choice) })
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

// sourceChoice is a source, with the key of the choice of its backup.
type sourceChoice struct{ source, choice string }

// supersededMark starts the key of a record which says that a journal's choice binds no other part any longer.
const supersededMark = "superseded-"

// Supersede keeps the other parts of the plan from passing on their choices for this recovery's sources. It is for one
// that starts afresh, or has finished the whole plan. Each part still keeps to its own choice, if it is repeated.
func (j *Journal) Supersede() {
	if j.plan == "" {
		return
	}
	j.eachOther(func(path string, lines []byte) error {
		theirs := records{}
		if theirs.add(lines); theirs.isOfOtherCluster(j.cluster) {
			return nil
		}
		byBackup := map[Record][]string{}
		for _, c := range j.choices {
			if theirs.offers(j.partKey(wholePlan), c.choice) || theirs.offers(j.partKey(c.source), c.choice) {
				mark := Record{theirs[c.choice].Backup, Chosen}
				byBackup[mark] = append(byBackup[mark], supersededMark+c.choice)
			}
		}
		for mark, keys := range byBackup {
			if err := tell(path, mark, keys...); err != nil {
				return err
			}
		}
		return nil
	})
}

// offers reports whether a journal is that of a part, and has a choice for the others to take over.
func (all records) offers(part, choice string) bool {
	return all.has(part) && all.has(choice) && all[supersededMark+choice] != Record{all[choice].Backup, Chosen}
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
