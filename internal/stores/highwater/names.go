package highwater

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	namesAnnex   = "protections"
	namesVersion = 1
)

// Name says which entry of a trail a mark means by a number: another history may have used that too. The zero Name means none.
type Name struct {
	Number uint64
	Era    uint64 // of the log that had the entry
	Digest [sha256.Size]byte
}

// Names has a Name for each site's trail.
type Names [vault.Sites]Name

// readNames finds none in an annex that is missing, damaged or of another version.
func (m *Mark) readNames() *Names {
	raw, err := m.Annex(namesAnnex)
	if names := new(Names); err == nil && len(raw) > 0 && raw[0] == namesVersion {
		if _, err := binary.Decode(raw[1:], binary.BigEndian, names); err == nil {
			return names
		}
	}
	return new(Names)
}

// Names returns those on disk that the mark covers.
func (m *Mark) Names() (names Names) {
	if m == nil {
		return names
	}
	for origin, name := range m.names.Load() {
		if name.Number <= m.Value().Protected[origin] {
			names[origin] = name
		}
	}
	return names
}

// Rename has the annex name the entries at the mark's numbers, and returns once that is on disk. It syncs only if it must.
// A trail for which find returns the zero Name keeps its earlier one.
func (m *Mark) Rename(find func(origin vault.Site, number uint64) Name) error {
	if m == nil {
		return nil
	}
	m.naming.Lock()
	defer m.naming.Unlock()
	names := m.Names()
	for origin, number := range m.Value().Protected {
		if number == 0 {
			continue
		}
		if name := find(vault.Site(origin), number); name != (Name{}) {
			names[origin] = name
		}
	}
	if names == *m.names.Load() {
		return nil
	}
	if m.file == nil {
		return errClosed
	}
	m.annexes.Doubt() // a write in place does not show that the folder has filled up, which other annexes will meet
	return m.writeNames(names)
}

func (m *Mark) writeNames(names Names) error {
	raw, _ := binary.Append([]byte{namesVersion}, binary.BigEndian, names) // it fails only for types of no fixed size
	if err := m.OverwriteAnnex(namesAnnex, raw); err != nil {
		return vault.Errorf(vault.Unavailable, "store the names beside the high-water mark: %w", err)
	}
	m.names.Store(&names)
	return nil
}
