package highwater

import (
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	milestonesAnnex   = "backups"
	milestonesVersion = 1
	// MaxErasures is how many of the last erasures a node names. One would not do, since two histories may erase the same backups.
	MaxErasures = 256
)

// Milestone names a commit or an erasure that both sites have logged: another history may reach the same counts without it.
type Milestone struct {
	Backup vault.BackupID
	Era    uint64 // of the log that had it
	Erased bool
}

// readMilestones finds none in an annex that is missing, damaged or of another version.
func (m *Mark) readMilestones() *[]Milestone {
	raw, err := m.Annex(milestonesAnnex)
	if err == nil && len(raw) > 0 && raw[0] == milestonesVersion {
		all := make([]Milestone, (len(raw)-1)/binary.Size(Milestone{}))
		if _, err := binary.Decode(raw[1:], binary.BigEndian, all); err == nil {
			return &all
		}
	}
	return new([]Milestone)
}

// Milestones returns one commit at most, and the last erasures. The caller must not change them.
func (m *Mark) Milestones() []Milestone {
	if m == nil {
		return nil
	}
	return *m.milestones.Load()
}

// NameCommit returns once the annex names a backup in the place of any earlier one.
func (m *Mark) NameCommit(id vault.BackupID) error {
	return m.editMilestones(func(all []Milestone) []Milestone {
		return append(slices.DeleteFunc(all, func(one Milestone) bool { return !one.Erased }), Milestone{Backup: id, Era: m.era})
	})
}

// NameErasures returns once the annex names the last of these backups as erased. It syncs only if it must.
func (m *Mark) NameErasures(ids []vault.BackupID) error {
	if len(ids) == 0 {
		return nil
	}
	return m.editMilestones(func(all []Milestone) []Milestone {
		for _, id := range ids[max(len(ids)-MaxErasures, 0):] {
			if erasure := (Milestone{Backup: id, Era: m.era, Erased: true}); !slices.Contains(all, erasure) {
				all = append(all, erasure)
			}
		}
		commits := slices.DeleteFunc(slices.Clone(all), func(one Milestone) bool { return one.Erased })
		erasures := slices.DeleteFunc(all, func(one Milestone) bool { return !one.Erased })
		return append(erasures[max(len(erasures)-MaxErasures, 0):], commits...)
	})
}

// KeepMilestones is for a cell that is known to be current, after Reset. It drops those that the log lacks, and takes the others into its era.
func (m *Mark) KeepMilestones(has func(Milestone) bool) error {
	return m.editMilestones(func(all []Milestone) []Milestone {
		all = slices.DeleteFunc(all, func(one Milestone) bool { return !has(one) })
		for i := range all {
			all[i].Era = m.era
		}
		return all
	})
}

func (m *Mark) editMilestones(edit func([]Milestone) []Milestone) error {
	if m == nil {
		return nil
	}
	m.writing.Lock()
	defer m.writing.Unlock()
	all := edit(slices.Clone(m.Milestones()))
	if slices.Equal(all, m.Milestones()) {
		return nil
	}
	if m.file == nil {
		return errClosed
	}
	// Even if the write fails, so that what was dropped closes nothing while the node runs.
	m.milestones.Store(&all)
	raw, _ := binary.Append([]byte{milestonesVersion}, binary.BigEndian, all) // it fails only for types of no fixed size
	if err := m.SetAnnex(milestonesAnnex, raw); err != nil {
		return vault.Errorf(vault.Unavailable, "name backups beside the high-water mark: %w", err)
	}
	return nil
}
