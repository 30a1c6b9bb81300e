package btrfs

import (
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/sys/unix"
)

// A snapshot holds only what had reached the disk, and stops no writer. So it can have a later write and lack an earlier one.
// But once the file system has been synced again, each write that the snapshot lacks shows in its origin, unless the file has gone.

const inodeItemKey, folderIndexKey = 1, 96

// inodeItem is the kernel's struct btrfs_inode_item, which has no padding.
type inodeItem struct {
	_, ChangedIn, Size, _, _ uint64
	Links, _, _, Mode        uint32
	_                        [80]byte
	Modified                 [12]byte
}

// Busy returns, in order, the inodes of a snapshot whose files may lack a write that was made before it was taken.
// Those have been written, cut or deleted in its origin since. If there are none, the snapshot is of one moment.
// The file system must have been synced after the snapshot. It needs CAP_SYS_ADMIN.
func Busy(snapshot, origin int) ([]uint64, error) {
	taken, err := Describe(snapshot)
	if err != nil {
		return nil, err
	}
	written, err := WrittenSince(origin, taken.MadeIn)
	if err != nil {
		return nil, err
	}
	c := comparison{snapshot: snapshot, origin: origin}
	for _, inode := range written {
		if c.inode(snapshot, inode) != nil { // a new file is not in the snapshot
			c.busy = append(c.busy, inode)
		}
	}
	for found, err := range changedSince(taken.MadeIn).all(origin) {
		if err != nil {
			return nil, err
		}
		if found.kind != inodeItemKey {
			continue
		}
		if now := c.decode(found); now.ChangedIn > taken.MadeIn {
			c.compare(found.inode, now)
		}
	}
	slices.Sort(c.busy)
	return slices.Compact(c.busy), c.err
}

// comparison is of a snapshot with its origin. It keeps its first error.
type comparison struct {
	snapshot, origin int
	busy             []uint64
	err              error
}

// compare notes what has changed at or under an inode. now is nil if the origin has it no longer.
func (c *comparison) compare(inode uint64, now *inodeItem) {
	then := c.inode(c.snapshot, inode)
	switch {
	case then == nil:
	case now != nil && now.Links > 0 && now.Size == then.Size && now.Modified == then.Modified:
	case then.Mode&unix.S_IFMT == unix.S_IFREG:
		c.busy = append(c.busy, inode)
	case then.Mode&unix.S_IFMT == unix.S_IFDIR:
		left := c.entries(c.origin, inode)
		for _, entry := range c.entries(c.snapshot, inode) {
			if _, stays := slices.BinarySearch(left, entry); !stays && c.inode(c.origin, entry) == nil {
				c.compare(entry, nil)
			}
		}
	}
}

// inode returns nil if a subvolume has no such inode.
func (c *comparison) inode(subvolume int, inode uint64) *inodeItem {
	for found, err := range itemsOf(inode, inodeItemKey).all(subvolume) {
		if c.note(err) {
			return c.decode(found)
		}
	}
	return nil
}

// entries returns, in order, the inodes that a folder lists. It leaves out nested subvolumes.
func (c *comparison) entries(subvolume int, folder uint64) (inodes []uint64) {
	const kindAt = 8 // in the key with which a struct btrfs_dir_item starts
	for found, err := range itemsOf(folder, folderIndexKey).all(subvolume) {
		if c.note(err) && found.data[kindAt] == inodeItemKey {
			inodes = append(inodes, binary.LittleEndian.Uint64(found.data))
		}
	}
	slices.Sort(inodes)
	return inodes
}

func (c *comparison) decode(found item) *inodeItem {
	decoded := new(inodeItem)
	_, err := binary.Decode(found.data, binary.LittleEndian, decoded)
	c.note(err)
	return decoded
}

func (c *comparison) note(err error) (ok bool) {
	if c.err == nil {
		c.err = err
	}
	return err == nil
}

func itemsOf(inode uint64, kind uint32) *search {
	return &search{minInode: inode, maxInode: inode, minType: kind, maxType: kind, maxOffset: math.MaxUint64, maxGeneration: math.MaxUint64}
}
