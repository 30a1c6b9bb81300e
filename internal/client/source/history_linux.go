package source

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source/btrfs"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// historyOf returns how far the volume that holds h has come. Without a position it only names the volume,
// and it is nil if the volume has no name that lasts through a restart.
func (d *Disk) historyOf(h handle) *api.VolumeHistory {
	if sub, err := btrfs.Describe(int(h)); err == nil {
		if history := d.btrfsHistory(h, sub); history != nil {
			return history
		}
	}
	if id := h.diskID(); id != "" {
		return &api.VolumeHistory{Identity: d.lastingIdentity(id)}
	}
	return nil
}

func (d *Disk) lastingIdentity(names ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendln([]byte(d.sight), names...))
	return binary.BigEndian.Uint64(sum[:])
}

func (d *Disk) btrfsHistory(h handle, sub btrfs.Subvolume) *api.VolumeHistory {
	if !btrfs.MaySearch(int(h)) || sub.ID == (btrfs.UUID{}) {
		return nil
	}
	loading := max(uint32(d.lastingIdentity(d.boot, h.loading(0))), 1)
	if sub.Pristine {
		identity := d.lastingIdentity("btrfs", sub.FileSystem, sub.Origin)
		return &api.VolumeHistory{Identity: identity, Position: sub.MadeIn, Snapshot: true, MountedAt: loading}
	}
	if d.committed[sub.FileSystem] == 0 {
		generation, err := btrfs.Commit(int(h))
		if err != nil {
			return nil
		}
		d.committed[sub.FileSystem] = generation
	}
	identity := d.lastingIdentity("btrfs", sub.FileSystem, sub.ID)
	return &api.VolumeHistory{Identity: identity, Position: d.committed[sub.FileSystem], MountedAt: loading}
}

// bridge returns one between two records of the volume that holds h, or nil.
func (d *Disk) bridge(h handle, before, now *api.VolumeHistory) bridge {
	if now.Position < before.Position {
		return nil
	}
	if now.Position == 0 {
		if !d.TrustRestarts {
			return nil
		}
		return func(*Node, *tree.Entry) bool { return true }
	}
	written, err := btrfs.WrittenSince(int(h), before.Position)
	if err != nil {
		return nil
	}
	needsChecksums := now.MountedAt != before.MountedAt && !d.TrustRestarts // the disk may have been written while it was unmounted
	return func(file *Node, _ *tree.Entry) bool {
		if _, found := slices.BinarySearch(written, file.Inode); found {
			return false
		}
		if before.Snapshot && !needsChecksums {
			return true
		}
		opened, err := d.open(file, false)
		if err != nil {
			return false
		}
		defer opened.Close()
		if needsChecksums && !btrfs.HasChecksums(int(opened), file.Inode) {
			return false
		}
		return before.Snapshot || !btrfs.MayBeOverwritten(int(opened))
	}
}

// listsChanges reports whether h is in a snapshot whose own history bridges it to the other snapshots of its volume.
func (h handle) listsChanges() bool {
	sub, err := btrfs.Describe(int(h))
	return err == nil && sub.Pristine && btrfs.MaySearch(int(h))
}

// isSnapshotOf reports whether h is on a volume that was made from the one that holds live.
// A snapshot of a block device has its origin's UUID.
func (h handle) isSnapshotOf(live handle) bool {
	if origin, err := btrfs.Describe(int(live)); err == nil {
		sub, err := btrfs.Describe(int(h))
		return err == nil && sub.Origin == origin.ID && origin.ID != btrfs.UUID{}
	}
	id := h.diskID()
	return id != "" && id == live.diskID()
}

// isStub reports whether a folder in h only stands for a subvolume that a snapshot has left out.
func (h handle) isStub(n *Node) bool { return n.Inode == btrfs.StubInode && h.isOnBtrfs() }

func (h handle) isOnBtrfs() bool {
	var fs unix.Statfs_t
	return unix.Fstatfs(int(h), &fs) == nil && uint32(fs.Type) == unix.BTRFS_SUPER_MAGIC
}

// hasSubvolume reports whether a name in h is the top of a btrfs subvolume.
func (h handle) hasSubvolume(name string) bool {
	var n Node
	return h.lstat(name, &n) == nil && n.Inode == btrfs.TopInode && h.isOnBtrfs()
}

// hidesNoFiles reports whether the subvolume behind a stub in h is proved to be deleted, or a pristine snapshot of h's own origin.
func (h handle) hidesNoFiles(stub string) bool {
	behind, err := btrfs.BehindStub(int(h), stub)
	if err != nil {
		return errors.Is(err, os.ErrNotExist)
	}
	own, err := btrfs.Describe(int(h))
	return err == nil && behind.Pristine && behind.Origin == own.Origin
}

// isPristine reports whether h is in a read-only snapshot that has never been changed.
func (h handle) isPristine() bool {
	sub, err := btrfs.Describe(int(h))
	return err == nil && sub.Pristine
}
