package rebuild

import (
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The first byte of a command. Each is stored whole, as the value of its key.
const (
	// establishCommand says that the cell has caught up with its twin. Until it has once, it is not known to hold anything.
	establishCommand = 1
	// acceptCommand is followed by a high-water mark that the cell may be behind, until it has caught up.
	acceptCommand = 2
)

var (
	establishedKey = []byte{byte(rsm.Rebuild), 'e'}
	acceptedKey    = []byte{byte(rsm.Rebuild), 'a'}
)

// Apply is the service's rsm.Apply.
func Apply(store rsm.Writer, _ *rsm.Entry, command []byte) ([]byte, error) {
	switch {
	case len(command) == 1 && command[0] == establishCommand:
		store.Set(establishedKey, command)
		if store.Get(acceptedKey) != nil {
			store.Delete(acceptedKey)
		}
	case len(command) == 1+8 && command[0] == acceptCommand:
		store.Set(acceptedKey, command)
	default:
		return nil, vault.Errorf(vault.Invalid, "a rebuild command is not known to this program: %w", rsm.ErrNewerFormat)
	}
	return nil, nil
}

func established(r rsm.Reader) bool { return r.Get(establishedKey) != nil }

func acceptedMark(r rsm.Reader) uint64 {
	if command := r.Get(acceptedKey); command != nil {
		return binary.BigEndian.Uint64(command[1:])
	}
	return 0
}
