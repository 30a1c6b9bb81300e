package keys

import (
	"bytes"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// Once a read, a write or a sync of the slots has failed, the node takes no shard and says so, until the whole file has been
// read again, and written if need be. A new file would prove nothing of this one's sectors. Nothing is wiped meanwhile
// for being unreadable, since the error may pass.

// unreadSlot stands in a reply for a slot whose read failed. That is silence, and not a lack.
var unreadSlot = bytes.Repeat([]byte{0xff}, SlotSize)

type failing struct {
	last atomic.Pointer[error]
	bell pace.Bell // may be nil
}

// isFault leaves out a full disk, and what the slots refuse by themselves.
func isFault(err error) bool {
	return err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, vault.Unavailable)
}

// note takes the outcome of a use of the file, and returns it.
func (f *failing) note(err error) error {
	if isFault(err) && f.last.Swap(&err) == nil {
		f.bell.Ring()
	}
	return err
}

func (f *failing) clear() { f.last.Store(nil) }

func (f *failing) cause() error {
	if err := f.last.Load(); err != nil {
		return *err
	}
	return nil
}

// noteUnread has the shards that cannot be read now count as lacking, and returns their backups.
func (f *slotFile) noteUnread() (ids []vault.BackupID) {
	held, whole := f.inspect()
	readable := make(map[secretName]bool, len(held))
	for _, name := range held {
		readable[name] = true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unread = map[secretName]bool{}; whole {
		return nil
	}
	for id, at := range f.first {
		for ; at != noSlot; at = f.links[at].next {
			if name := (secretName{id, f.links[at].secret}); !readable[name] {
				f.unread[name], ids = true, append(ids, id)
			}
		}
	}
	return ids
}
