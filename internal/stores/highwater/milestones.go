package highwater

import (
	"cmp"
	"encoding/binary"
	"errors"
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

// Commit is the backup that a mark names: the last in its cell's log, of those that both sites have logged.
// It is written in place with the mark, since every acknowledgement waits for it. The zero Commit names none.
type Commit struct {
	Backup vault.BackupID
	// Era and Committed are those of the log when this was its last. They put late requests in order.
	Era, Committed uint64
}

func (c Commit) follows(other Commit) bool {
	return cmp.Or(cmp.Compare(c.Era, other.Era), cmp.Compare(c.Committed, other.Committed)) > 0
}

func (c Commit) milestone() Milestone { return Milestone{Backup: c.Backup, Era: c.Era} }

// readMilestones finds none in an annex that is missing, damaged or of another version.
func (m *Mark) readMilestones() []Milestone {
	if turn, erasures := m.readPair(); turn > 0 {
		m.turn = turn
		m.AllowPair()
		return erasures
	}
	raw, err := m.Annex(milestonesAnnex)
	if err == nil && len(raw) > 0 && raw[0] == milestonesVersion {
		all := make([]Milestone, (len(raw)-1)/binary.Size(Milestone{}))
		if _, err := binary.Decode(raw[1:], binary.BigEndian, all); err == nil {
			return all
		}
	}
	return nil
}

// Milestones returns the last erasures, and one commit at most.
func (m *Mark) Milestones() []Milestone {
	if m == nil {
		return nil
	}
	all := slices.Clone(*m.erasures.Load())
	if named := m.stored().Commit; named != (Commit{}) {
		all = append(all, named.milestone())
	}
	return all
}

// NameErasures returns once the annex names the last of these backups as erased. It syncs only if it must.
func (m *Mark) NameErasures(ids []vault.BackupID) error {
	if m == nil || len(ids) == 0 {
		return nil
	}
	m.naming.Lock()
	defer m.naming.Unlock()
	all := slices.Clone(*m.erasures.Load())
	for _, id := range ids[max(len(ids)-MaxErasures, 0):] {
		if erasure := (Milestone{Backup: id, Era: m.era, Erased: true}); !slices.Contains(all, erasure) {
			all = append(all, erasure)
		}
	}
	return m.setErasures(all[max(len(all)-MaxErasures, 0):], 1)
}

// KeepMilestones is for a cell that is known to be current, after Reset. It drops those that the log lacks, and takes the others into its era.
func (m *Mark) KeepMilestones(has func(Milestone) bool) error {
	if m == nil {
		return nil
	}
	defer m.lockAll()()
	var erasures []Milestone
	for _, one := range *m.erasures.Load() {
		if has(one) {
			erasures = append(erasures, Milestone{Backup: one.Backup, Era: m.era, Erased: true})
		}
	}
	kept := record{Level: m.Value()}
	if named := m.stored().Commit; named != (Commit{}) && has(named.milestone()) {
		kept.Commit = Commit{Backup: named.Backup, Era: m.era, Committed: min(named.Committed, kept.Level.Committed)}
	}
	writes := 1
	if m.paired.Load() { // or what was dropped would come back if the newer of the pair were damaged
		writes = 2
	}
	return errors.Join(m.set(kept, true), m.setErasures(erasures, writes))
}

func (m *Mark) setErasures(all []Milestone, writes int) error {
	if slices.Equal(all, *m.erasures.Load()) {
		return nil
	}
	if m.file == nil {
		return errClosed
	}
	// Even if the write fails, so that what was dropped closes nothing while the node runs.
	m.erasures.Store(&all)
	for range writes {
		if err := m.writeErasures(all); err != nil {
			return vault.Errorf(vault.Unavailable, "name backups beside the high-water mark: %w", err)
		}
	}
	return nil
}

func (m *Mark) writeErasures(all []Milestone) error {
	if m.paired.Load() {
		return m.writePair(all)
	}
	raw, _ := binary.Append([]byte{milestonesVersion}, binary.BigEndian, all) // it fails only for types of no fixed size
	return m.SetAnnex(milestonesAnnex, raw)
}
