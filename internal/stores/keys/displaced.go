package keys

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// stillNamed is checkName for a caller that is not writing. It waits for no write unless the name is gone.
func (f *slotFile) stillNamed() error {
	if !errors.Is(folder.StillNamed(f.fs, f.file, f.path()), folder.ErrDisplaced) {
		return nil
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.closed {
		return nil
	}
	return f.checkName()
}

func (f *slotFile) path() string { return f.fs.PathJoin(f.dir, slotFileName) }

// checkName fails for good once the file has been removed or replaced. The open file may then hold
// the only copy of its shards, so the node stops only when they are back under the name.
func (f *slotFile) checkName() error {
	if f.displaced != nil {
		return f.displaced
	}
	err := folder.StillNamed(f.fs, f.file, f.path())
	if !errors.Is(err, folder.ErrDisplaced) {
		return err
	}
	if failed := f.putBack(); failed != nil {
		return vault.Errorf(vault.Unavailable, "%w, and cannot be put back: %w", err, failed)
	}
	f.displaced = vault.Errorf(vault.Unavailable, "%w, and has been put back", err)
	if f.stop != nil {
		f.stop(f.displaced)
	}
	return f.displaced
}

func (f *slotFile) putBack() error {
	if err := folder.Make(f.fs, f.dir); err != nil {
		return err
	}
	file, err := f.fs.OpenReadWrite(f.path(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(appendSlots(file, f.file), file.Close(), folder.Sync(f.fs, f.dir))
}

// cutShort reports whether the file has lost slots since it was last read.
func (f *slotFile) cutShort() bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	info, err := f.file.Stat()
	return err == nil && (info.Size()+SlotSize-1)/SlotSize < int64(len(f.links))
}
