package highwater

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// Every wave of erasures names its backups on every node. Replacing a file for that takes two commits of the file
// system's journal, which hold up all other syncs on the disk. So from level 5 the names lie in a pair of annexes of a
// fixed size, which are overwritten in turn. A write that a loss of power tears leaves the other whole.

const pairVersion = 1

// pairContent is what one of the pair holds. The one with the higher Turn counts.
type pairContent struct {
	Version  byte
	Turn     uint64
	Erasures [MaxErasures]Milestone // zeros follow the last
}

func pairAnnex(turn uint64) string { return fmt.Sprintf("%s.%d", milestonesAnnex, turn%2) }

// AllowPair lets the mark use the pair, which releases before level 5 do not read. One that has used it goes on anyway.
func (m *Mark) AllowPair() {
	if m != nil {
		m.paired.Store(true)
	}
}

// readPair returns a turn of 0 if neither annex can be read.
func (m *Mark) readPair() (turn uint64, erasures []Milestone) {
	for one := range uint64(2) {
		var content pairContent
		raw, err := m.Annex(pairAnnex(one))
		if err == nil {
			_, err = binary.Decode(raw, binary.BigEndian, &content)
		}
		if err == nil && content.Version == pairVersion && content.Turn > turn {
			turn = content.Turn
			erasures = slices.DeleteFunc(content.Erasures[:], func(one Milestone) bool { return !one.Erased })
		}
	}
	return turn, erasures
}

// writePair overwrites the older annex. After a failure that is still the older. The caller holds naming.
func (m *Mark) writePair(erasures []Milestone) error {
	content := pairContent{Version: pairVersion, Turn: m.turn + 1}
	copy(content.Erasures[:], erasures)
	raw, _ := binary.Append(nil, binary.BigEndian, &content) // it fails only for types of no fixed size
	if err := m.OverwriteAnnex(pairAnnex(content.Turn), raw); err != nil {
		return err
	}
	if m.turn = content.Turn; m.turn == 1 {
		_ = m.fs.Remove(m.fs.PathJoin(m.dir, milestonesAnnex)) // the pair outranks one that stays
	}
	return nil
}
