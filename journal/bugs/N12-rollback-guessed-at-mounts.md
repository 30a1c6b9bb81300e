# N12: A rollback guessed which mounts were masks, and lost or blank mounts went unnoticed

Fixed. A backup records which volume it saw at each mount, and a rollback changes only that volume. This closes [C117](C117-mask-with-a-file-of-its-own.md), [C99](C99-real-folder-took-a-masks-mode.md), [C123](C123-way-to-a-named-mount-took-a-masks-mode.md) and [C122](C122-real-tmpfs-taken-for-a-mask.md).

## How it showed

- A backup ran in a sandbox that had a tmpfs with one file over `/var`. `restore --delete` outside it deleted the real files in `/var`, which no backup held, changed its mode from 750 to 1777, and exited 0.
- A share had been moved onto a placeholder with `mount --move`. When it was unmounted, a backup without its 50 files exited 0.
- `recover` called a source done though a volume under it was empty, if the volume's name had no slash, as that of a ZFS pool has not.
- Found by reading: a blank disk under the old one's device name passed for the old one with its files deleted.

## Cause

Release 0.5.0 guessed from a mount's contents whether it was a mask, and nine bugs refined that guess. No such guess can be right, since a mask with a file looks like a volume with a file. The other three faults went by the order of the mount table and by the text of a mount's source.

## The rule

A mount hides what has its path, so the backup speaks only for the volume that it saw there.

The tree marks each mount at, under or on the way to a named path. The manifest has a digest of each one's location: the volume's lasting identity, and the path inside that volume. A restore computes the same for the destination. Where the two differ, it deletes nothing, replaces nothing and sets no folder's owner or mode. It names what stays and exits 1. Choosing the folder with `--path` rolls it back all the same.

The top mount at a point is the one with the most mounts beneath it, by their IDs. The record of mounts has the lasting identity too, so a blank disk counts as missing. `recover` looks into every mount that is not in memory, and into each folder where the backup had a volume.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a volume's identity? | The device number; `FS_IOC_GETFSUUID`; the ID from `statfs` | Device numbers change at a restart. The UUID call needs Linux 6.8, so a rescue disk or an upgrade would change the answer. The ID from `statfs` comes from the disk on ext4, btrfs and ZFS, but is the device number on XFS, whose geometry call gives the UUID. Other kinds use their type, their source and any UUID. |
| What tells a bind mount from its volume? | The inode of its top; its path inside the volume | The path. Inodes change on FAT and on some shares, and when a folder is deleted and restored. The path is the same in a container and on its host. |
| Does a plain `--overwrite` need a match? | Always; never; only in place | Always would fail each overwrite of a copy, and each restore over a new machine's files. Never would leave C123. So it needs one if the destination is the saved folder, or has its path on the same root volume. `--delete` always needs one. |
| Are files replaced on a mismatch? | Yes, as in 0.5.0; no | No. A mask's `resolv.conf` would replace a real one that no backup holds. Files that are absent are still added, so a blank disk fills as before. |
| Is a matching volume under the top rolled back? | Spared, as in 0.5.0; rolled back | Rolled back. It was spared only because it might have been another. |
| How does the user insist? | A new flag; `--path` | `--path`, which 0.5.0 already used for this, and which recovery plans have. |
| Does a mismatch stop `--delete` elsewhere, as other misses do? | Yes; no | No. A backup made under `ProtectHome` could otherwise never be rolled back at all. |
| Should a mismatch delete files born after the backup? | | No. That is provable, but it would still delete from a folder that was never backed up. |

A wrong guess on the way: the first version took the top from `Manifest.Origin`, which in a backup of one file is that file. An overwrite in place then replaced the hidden file, and the new test caught it.

## What went

`source/hollow.go`, `restore/masks.go`, and `mayBeMasked` with its helpers in `restore/prune.go`. Backups of 0.5.0 have marks but no digests. `restore/legacy.go` keeps their rule in 15 lines.

## Tests

`TestARollbackSparesWhatAMountHidFromTheBackup` tries four kinds of mask in six positions. `TestAVolumeIsKnownByWhatIsOnItsDisk` tries ext4, XFS and btrfs on another device, replaced and copied, and `recover`. Both run the real program and need root. `TestR17_AMountThatWasMovedOntoAnotherIsMissed` covers the moved mount. ZFS, shares and macOS were not run.

The tests of the guesses went with them. They asserted which mounts look hollow, and that a volume of volumes is recognized by its inodes.

## Cost and limits

- `--delete` needs `--path` on a replaced disk, in a tmpfs after a restart, and in a copy on another volume, if the files came from a mount other than `/`. So does `--overwrite` in place, if it would change something that is there.
- A rollback after a sandboxed backup now exits 1 and names the hidden folders. With an empty mask that was exit 0.
- A volume that held only volumes, in a backup of 0.5.0, now needs `--path`. A named mask with files in such a backup is still taken for the real thing, since nothing in the backup says otherwise.
- A client of 0.5.0 takes each newly marked top for a mask, so its `--delete` of a newer backup of a volume needs `--path`. Its plain restores work.
- A clone of a disk has its original's identity. So do two shares or FUSE mounts without a UUID that have one type and source. Two disks under one device name no longer do: see [N12a](N12a-device-name-taken-for-a-volume.md).
- A file that is itself a mount point is read by every backup, and is saved without its hard links.
- One tmpfs that was lost from over another of the same name is not noticed, since it looks like a restart.
- A manifest grows by about 30 bytes, and by 18 for each mount.
