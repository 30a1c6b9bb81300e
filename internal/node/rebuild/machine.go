package rebuild

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// The first byte of a command. Each is stored whole, as the value of its key, but for riseCommand and those that end another.
const (
	// establishCommand says that the cell has caught up with its twin. Until it has once, it is not known to hold anything.
	establishCommand = 1
	// acceptCommand is followed by a count of removals that the cell may be behind, until it has caught up. Only 0.4.0 logged it.
	acceptCommand = 2
	// pardonCommand is followed by a highwater.Level that an operator lets the cell be behind.
	pardonCommand = 3
	// endPardonCommand says that the marks have been lowered, so that the pardon covers no later loss.
	endPardonCommand = 4
	// seekCommand is followed by a digest of the records for which a life is being ended, and by the token of its tickets.
	// Builds before 0.5.0 also kept a note here that begins with unbackedPrefix.
	seekCommand = 5
	// endSeekCommand says that the twin is no longer ahead.
	endSeekCommand = 6
	// riseCommand is followed by the least era, and the least count of packs, that the log is to have.
	riseCommand = 7
	// backingCommand is followed by a Backing. It is refused unless its serial is the next.
	backingCommand = 8
)

var (
	establishedKey = []byte{byte(rsm.Rebuild), 'e'}
	acceptedKey    = []byte{byte(rsm.Rebuild), 'a'}
	soughtKey      = []byte{byte(rsm.Rebuild), 's'}
	pardonKey      = []byte{byte(rsm.Rebuild), 'p'}
	eraKey         = []byte{byte(rsm.Rebuild), 'r'}
	backingKey     = []byte{byte(rsm.Rebuild), 'b'}
	// These hold what packCounts adds to the log's totals.
	ownPacksKey     = []byte{byte(rsm.Rebuild), 'o'}
	earlierPacksKey = []byte{byte(rsm.Rebuild), 'k'}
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
	case highwater.IsLevelSize(len(command)-1) && command[0] == pardonCommand:
		store.Set(pardonKey, command)
	case len(command) == 1 && command[0] == endPardonCommand:
		store.Delete(pardonKey)
	case len(command) == 1+sha256.Size+8 && command[0] == seekCommand:
		store.Set(soughtKey, command)
	case len(command) == 1 && command[0] == endSeekCommand:
		store.Delete(soughtKey)
	case len(command) == 1+8+8 && command[0] == riseCommand:
		era, packs := binary.BigEndian.Uint64(command[1:]), binary.BigEndian.Uint64(command[9:])
		raiseNumber(store, eraKey, era)
		countPacksOn(store, packs)
	case len(command) > 1 && command[0] == backingCommand:
		return nil, applyBacking(store, command)
	default:
		return nil, vault.Errorf(vault.Invalid, "a rebuild command is not known to this program: %w", rsm.ErrNewerFormat)
	}
	return nil, nil
}

func numberAt(r rsm.Reader, key []byte) uint64 {
	if raw := r.Get(key); raw != nil {
		return binary.BigEndian.Uint64(raw)
	}
	return 0
}

func raiseNumber(store rsm.Writer, key []byte, to uint64) {
	if to > numberAt(store, key) {
		store.Set(key, binary.BigEndian.AppendUint64(nil, to))
	}
}

func established(r rsm.Reader) bool { return r.Get(establishedKey) != nil }

func hasPardon(r rsm.Reader) bool { return r.Get(pardonKey) != nil }

func pardoned(r rsm.Reader) (level highwater.Level) {
	if command := r.Get(pardonKey); command != nil {
		level, _ = highwater.ParseLevel(command[1:]) // Apply has checked its length
	}
	if command := r.Get(acceptedKey); command != nil {
		level.Removed = max(level.Removed, binary.BigEndian.Uint64(command[1:]))
	}
	return level
}
