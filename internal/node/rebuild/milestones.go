package rebuild

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// A history that was abandoned unnoticed may count more backups and removals than the present one. So a node also names the last
// erasures, and the last commit, once both sites have logged them. No log ever drops an ID, so one that lacks any is of another history (R16).

// keepMilestones is for a node whose cell has just been found current.
func (s *Service) keepMilestones() error {
	state, release := s.Log.Snapshot()
	defer release()
	return s.Mark.KeepMilestones(func(m highwater.Milestone) bool { return hasMilestone(state, m) })
}

func hasMilestone(r rsm.Reader, m highwater.Milestone) bool {
	if !m.Erased {
		return catalog.WasFiled(r, m.Backup)
	}
	return catalog.WasRemoved(r, m.Backup) || catalog.GetBackup(r, m.Backup).GetReinstated() > 0
}

func (m *Marks) withMilestones(own []highwater.Milestone) *Marks {
	for _, one := range own {
		m.Milestones = append(m.Milestones, milestoneOf(one, 1))
	}
	return m
}

func milestoneOf(m highwater.Milestone, nodes uint32) *Milestone {
	return &Milestone{Backup: m.Backup[:], Era: m.Era, Erased: m.Erased, Nodes: nodes}
}

// missedIn returns the milestones that a log lacks, of those that more than two nodes name. Nodes may name different
// commits, so those count together. An operator may have given up any of an earlier era.
func (all shown) missedIn(r rsm.Reader) []*Milestone {
	era, namers := numberAt(r, eraKey), map[highwater.Milestone]uint32{}
	for _, member := range all {
		for _, given := range member.Milestones {
			if id, err := vault.ID16[vault.BackupID](given.GetBackup()); err == nil && given.Era >= era {
				namers[highwater.Milestone{Backup: id, Era: given.Era, Erased: given.Erased}] += given.Nodes
			}
		}
	}
	var erasures, commits []*Milestone
	var commitNamers uint32
	for one, nodes := range namers {
		switch {
		case hasMilestone(r, one):
		case !one.Erased:
			commits, commitNamers = append(commits, milestoneOf(one, nodes)), commitNamers+nodes
		case nodes > vault.CellFailures:
			erasures = append(erasures, milestoneOf(one, nodes))
		}
	}
	if commitNamers <= vault.CellFailures {
		return erasures
	}
	return append(erasures, commits...)
}

// neverToCome drops those of some missed milestones that an undecided change will bring. No other change makes up for the rest.
func neverToCome(r rsm.Reader, missed []*Milestone) []*Milestone {
	return slices.DeleteFunc(missed, func(m *Milestone) bool {
		id := vault.BackupID(m.Backup)
		return catalog.GetIntent(r, id) != nil || catalog.Swapping(r, id)
	})
}

// lessMissed holds a log's level short of the marks by the milestones that it lacks.
func lessMissed(level, marks highwater.Level, missed []*Milestone) highwater.Level {
	for _, one := range missed {
		count, marked := &level.Committed, &marks.Committed
		if one.Erased {
			count, marked = &level.Removed, &marks.Removed
		}
		*marked -= min(*marked, 1)
		*count = min(*count, *marked)
	}
	return level
}
