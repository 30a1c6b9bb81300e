package tiebreaker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/mount"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// A claim holds only if no two machines can give the same name to an entry. One machine cannot test that: a mounted
// bucket passes, since its own cache refuses the second rename. So the log takes only the kinds that are known to.

// exclusiveKinds are the file systems on which one kernel, server or lock manager decides each rename.
var exclusiveKinds = []string{
	"nfs", "nfs4", "cifs", "smb3", "smbfs", "ceph", "gfs2", "ocfs2", "gpfs", "lustre",
	"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "jfs", "tmpfs", "overlay",
	"apfs", "hfs", "ntfs", "ntfs3", "refs", "exfat", "vfat", "msdos", "fat32",
	"fuseblk", // FUSE on a disk of this machine
}

// ErrNotExclusive is in the chain of an error that refuses a folder for its file system.
var ErrNotExclusive = errors.New("two machines may both claim the same turn there")

// Tests replace these, since a mount needs root.
var kindOf, listedKindOf = mount.Kind, mount.ListedKind

func checkKind(dir, kind string) error {
	if slices.Contains(exclusiveKinds, kind) {
		return nil
	}
	return vault.Errorf(vault.Failed, "%q is on a file system of the kind %q, and %w: "+
		"a tiebreaker needs an NFS or SMB share, or a disk", dir, kind, ErrNotExclusive)
}

// checkExclusive judges the folder as this machine has it. Each machine may mount it in another way.
func (l Log) checkExclusive() error {
	kind, err := kindOf(l.dir)
	if err != nil {
		return l.unusable(fmt.Errorf("its file system cannot be told: %w", err))
	}
	return checkKind(l.dir, kind)
}

// Warning says if this machine has a tiebreaker's folder on a file system that no claim is made on.
// It does not touch the folder, so a share that is down holds nobody up.
func Warning(dir string) string {
	if dir == "" {
		return ""
	}
	kind := listedKindOf(dir)
	if kind == "" || checkKind(dir, kind) == nil {
		return ""
	}
	return fmt.Sprintf("the tiebreaker is on a file system of the kind %q, so replacing a site would need "+
		"--without-tiebreaker: move it to an NFS or SMB share with lockvault tiebreaker set", kind)
}
