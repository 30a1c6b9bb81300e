package catalog

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// PartBytes is the size at which a refset is split over several commands.
const PartBytes = rsm.MaxCommandBytes / 4

// Staged returns the commands that must be logged ahead of a large refset, and
// what then names it. nonce tells this refset from the upload's others.
func Staged(id vault.BackupID, nonce uint64, parts [][]byte) (ahead []*Command, refs *Parts) {
	refs = &Parts{Nonce: nonce}
	if len(parts) == 0 {
		return nil, refs
	}
	last := len(parts) - 1
	refs.Staged, refs.Last = uint32(last), parts[last]
	for i, part := range parts[:last] {
		ahead = append(ahead, &Command{Id: id[:], Op: &Command_Stage{Stage: &Stage{Nonce: nonce, Part: uint32(i), Refs: part}}})
	}
	return ahead, refs
}

// Inline returns what names a refset that travels in its command. With several parts it needs level 4.
func Inline(parts [][]byte) *Parts {
	if len(parts) == 0 {
		return new(Parts)
	}
	return &Parts{Ahead: parts[:len(parts)-1], Last: parts[len(parts)-1]}
}

// TakeIn puts the parts that some commands would stage into the refset itself, unless that would make it too large.
// It then needs level 4, and none of those commands.
func (p *Parts) TakeIn(ahead []*Command) bool {
	var parts [][]byte
	size := len(p.Last)
	for _, command := range ahead {
		if stage := command.GetStage(); stage != nil {
			parts, size = append(parts, stage.Refs), size+len(stage.Refs)
		}
	}
	if size > PartBytes {
		return false
	}
	p.Nonce, p.Staged, p.Ahead = 0, 0, parts
	return true
}

func stageKey(id vault.BackupID, nonce uint64, part uint32) key {
	return stageTable.key().id(id).u64(nonce).u32(part)
}

func (m *machine) stage(id vault.BackupID, c *Stage) error {
	if len(c.GetRefs()) == 0 {
		return malformed("stage")
	}
	u := GetUpload(m, id)
	if u == nil {
		return nil // the command that follows finds out why
	}
	m.Set(stageKey(id, c.Nonce, c.Part), c.Refs)
	if !u.Staged {
		u.Staged = true
		m.putUpload(u)
	}
	return nil
}

// gatherToFile is gather, but may return a link.
func (m *machine) gatherToFile(id vault.BackupID, refs *Parts) ([][]byte, error) {
	d := refs.GetDifference()
	if d == nil {
		return m.gather(id, refs)
	}
	if len(d.Encoded) > 0 {
		return m.takeDifference(d)
	}
	pieces, err := m.gatherParts(id, refs)
	if err != nil {
		return nil, err
	}
	return m.takeDifference(&Difference{Base: d.Base, Encoded: slices.Concat(pieces...)})
}

func (m *machine) gather(id vault.BackupID, refs *Parts) ([][]byte, error) {
	if refs.GetDifference() != nil {
		return nil, vault.Errorf(vault.Invalid, "only a commit may give its refset as a difference")
	}
	if len(refs.GetPatch()) > 0 {
		return refset.Patch(Pinned(m, id).parent(), refs.Patch)
	}
	return m.gatherParts(id, refs)
}

func (m *machine) gatherParts(id vault.BackupID, refs *Parts) (parts [][]byte, _ error) {
	for i := range refs.GetStaged() {
		part := m.Get(stageKey(id, refs.Nonce, i))
		if part == nil {
			return nil, vault.Errorf(vault.Busy, "part %d of upload %s's refset has not arrived", i, id)
		}
		parts = append(parts, part)
	}
	parts = append(parts, refs.GetAhead()...)
	if len(refs.GetLast()) > 0 {
		parts = append(parts, refs.Last)
	}
	return parts, nil
}

func (m *machine) dropStaged(u *Upload) {
	if u.Staged {
		deletePrefix(m, stageTable.key().id(u.ID()))
		u.Staged = false
	}
}
