package keys

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// replacedSuffix marks a slot file whose shards are moving to a new one beside it.
const replacedSuffix = ".old"

// Place is where a node keeps its key slots.
type Place struct {
	FS  vfs.FS
	Dir string
	// Former is a folder from which any slots are moved to Dir.
	Former string
	// AcceptCopies lets a new node start where writes are not made in place.
	AcceptCopies bool

	overwrite func(vfs.File) overwriting // askInPlace, except in tests
}

// overwriting is what becomes of a file's old bytes when it is written.
type overwriting struct {
	// copiedBy names the file system if it leaves them on the disk.
	copiedBy string
	// untilNew is set if it would not for a file that is still empty.
	untilNew bool
}

// KeptIn reports whether a folder has a file of slots.
func KeptIn(disk vfs.FS, dir string) bool {
	_, err := disk.Stat(disk.PathJoin(dir, slotFileName))
	return err == nil
}

// KeptApart reports whether a folder has a file of slots that is not the one in use, under another name.
func KeptApart(disk vfs.FS, dir, inUse string) bool {
	other, _ := os.Stat(disk.PathJoin(dir, slotFileName)) // a simulated disk has no links
	own, _ := os.Stat(disk.PathJoin(inUse, slotFileName))
	return KeptIn(disk, dir) && !os.SameFile(other, own)
}

// Prepare makes the slot file one that is overwritten in place (R14). Where that cannot be had, it refuses
// a node that has no slot file yet, and otherwise returns the file system's name. Call it before New.
func (p Place) Prepare() (copiedBy string, err error) {
	if p.overwrite == nil {
		p.overwrite = askInPlace
	}
	if copiedBy, err = p.prepare(); err != nil {
		return "", fmt.Errorf("key slots in %s: %w", p.Dir, err)
	}
	return copiedBy, nil
}

func (p Place) prepare() (copiedBy string, err error) {
	if err := folder.Make(p.FS, p.Dir); err != nil {
		return "", err
	}
	path := p.FS.PathJoin(p.Dir, slotFileName)
	sources := []string{path + replacedSuffix}
	if p.Former != p.Dir {
		former := p.FS.PathJoin(p.Former, slotFileName)
		sources = append(sources, former, former+replacedSuffix)
	}
	isNew := !slices.ContainsFunc(append(sources, path), func(path string) bool {
		_, err := p.FS.Stat(path)
		return err == nil
	})
	file, err := p.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	how := p.overwrite(file)
	for _, source := range sources {
		if err := p.moveInto(file, source); err != nil {
			return "", fmt.Errorf("move them from %s: %w", source, err)
		}
	}
	switch {
	case how.untilNew:
		if err := p.FS.Rename(path, sources[0]); err != nil {
			return "", err
		}
		return p.prepare() // with an empty file, so only once
	case how.copiedBy != "" && isNew && !p.AcceptCopies:
		if err := p.FS.Remove(path); err != nil {
			return "", err
		}
		return "", vault.Errorf(vault.Invalid, "%s never writes in place, so erased keys would stay on the disk: "+
			"give this host a folder on ext4 or XFS as keys in the plan (key_dir in the node's config), "+
			"or set accept-copy-on-write (accept_copy_on_write)", how.copiedBy)
	}
	return how.copiedBy, nil
}

// moveInto appends a slot file to another, and then wipes and removes it. A crash may leave a
// shard there twice, which is harmless: both slots are wiped together.
func (p Place) moveInto(file vfs.File, path string) (err error) {
	old, err := p.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	source, err := p.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	if err = errors.Join(appendSlots(file, source), folder.Sync(p.FS, p.Dir)); err != nil {
		return err
	}
	return wipeFile(p.FS, source, path, old.Size())
}

// WipeFolder destroys all the key shards in the folder of a node that will never run again. Several may do so at once.
func WipeFolder(disk vfs.FS, dir string) error {
	for _, name := range []string{slotFileName, slotFileName + replacedSuffix} {
		if err := wipePath(disk, disk.PathJoin(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func wipePath(disk vfs.FS, path string) error {
	info, err := disk.Stat(path)
	if err != nil {
		return err
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(wipeFile(disk, file, path, info.Size()), file.Close())
}

// wipeFile overwrites an open slot file, durably, and then removes it.
func wipeFile(disk vfs.FS, file vfs.File, path string, size int64) error {
	zeros := make([]byte, growSlots*SlotSize)
	for at := int64(0); at < size; at += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros, at); err != nil {
			return err
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return errors.Join(disk.Remove(path), folder.Sync(disk, disk.PathDir(path)))
}

// appendSlots adds all of one slot file to the end of another, durably.
func appendSlots(to, from vfs.File) error {
	info, err := to.Stat()
	if err != nil {
		return err
	}
	end := (info.Size() + SlotSize - 1) / SlotSize * SlotSize
	_, err = io.Copy(io.NewOffsetWriter(to, end), io.NewSectionReader(from, 0, math.MaxInt64))
	return errors.Join(err, to.Sync())
}
