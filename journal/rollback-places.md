# Where a rollback may delete

**The problem.** `restore --delete` makes any folder a copy of the backup's top. Given the wrong folder or the wrong backup, it deletes files that no backup has.
Three rounds of guards each named wrong folders by their paths: above the top, under it, behind a link. Testers (models) got past each, in [F1a](bugs/F1a-rollback-wipes-a-folder-beside-the-named-paths.md) and [F2a](bugs/F2a-three-ways-past-the-rollback-guards.md). On a rescue system none of them applied.

**The rule.** A backup proves that a file did not exist only for the folder that it was made of. Any other folder must show by its files that it is a copy, or the user must vouch for it with `--yes` or `--path .`. The check is `restore/likeness.go`.

| Option | Verdict |
| --- | --- |
| More guards by path, with the mount's root from the kernel's table | It mends bind mounts, but not shares, replaced disks or another job's backup. It is kept only to name the folder that was meant. |
| Delete only in the saved folder itself | It is the simplest, but breaks every script and plan that refreshes a copy. |
| Compare the names in the top folder | `/var` and `/` share `lib` and `tmp`, and the loss lies deeper. |
| One file with the saved size and time | Folders from one package or skeleton share such files. |
| Count files at all depths, and ask for a majority | Chosen. |
| Only `--path .` vouches | The recorded check rolls one folder between unrelated backups with `--delete --yes`, as a user's script may. That flag already accepts a deletion without full proof. |
| In doubt, overwrite and only keep the extra files | It would still replace files, and fill the wrong folder, which then passes for a copy. So nothing is changed. |

**What it cannot tell.** Two installations of one program are copies of each other by any test of files. So is a folder into which the backup has been restored with `--overwrite`. And the folder at the saved path counts as the saved one on any machine, since that is how a replacement is restored.

**Cost.** One more walk of the tree and the folder, except in the saved folder itself. Fifteen tests of the pruner rolled a backup of `/srv` back over an unrelated temporary folder, and were refused. They now say that the backup is of that folder, and assert what they did.

**What the first form broke.** A tester (a model) found these. `TestF1a_ACopyThatWouldLoseFarMoreThanItSharesNeedsTheUsersWord`, `TestF1a_AVolumeOnNoDiskIsNeverTheSavedOne` and the F2a cases cover the mends.

| Find | Mend |
| --- | --- |
| Two FUSE mounts with one name passed for the same volume, and so past every guard. | Only a volume on a disk counts, and the guards by path come first. |
| Under the top `/`, where every folder lies, nothing could vouch for a copy. | `--yes` counts under the top too, if the folder has most of the top's names. `recover --yes` vouches as well. |
| Three files from a skeleton let 500 be deleted. | One unchanged file speaks against ten at most. |
| A job of one file still hid a job with two paths. | Any series that names the destination, or a folder above it, counts. |

A folder whose files all get new names each night, as dated dumps do, is never a copy by this rule. A script that refreshes one needs `--yes`.

## The exact rules

[The manual](../docs/rollback.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Rolling a folder back

A rollback hashes the files that are there, and fetches only the chunks that differ. A file that has moved is fetched whole, and one with bytes inserted is fetched from there on.
New versions are written beside the old ones, so the disk needs room for both. A file or symlink that is already right is left alone, unless it has hard links.

Nothing outside `DEST` changes, because a rollback follows no symlink and writes no file in place. A hard link from outside the chosen paths keeps the old file. File systems that are mounted under `DEST` are restored into.

### Dry runs

`--dry-run` lists each path as `add`, `replace`, `metadata`, `delete` or `spare`, and with `--json` prints `[{action, path}]`. A change of hard links is listed as `metadata`, and the contents of a replaced folder as `delete`.
If the real run would refuse a path, or may not write to its folder, the dry run names the path and exits 1. If `DEST` itself is not writable, it still lists what it would do.

It cannot foresee lost data, a full disk, an immutable file, or anything that the volume refuses. Nor can it look into a folder of yours that has no read permission, although the real run does.

### What `--delete` removes

`--delete` removes files last, and only under each `--path`. If any path could not be restored, it removes nothing. It always spares these:

- What the backup excluded, skipped or could not read, and new files that match its exclusions. On a volume that ignores case, that covers every spelling.
- Everything outside the paths that the backup named, and everything beside a restored stream or `client.FromFS`.
- Sockets, a volume's own folders such as `.snapshot`, and an empty `lost+found` at a volume's top.
- A file system that is mounted where the backup saw none, and any btrfs subvolume that is not mounted. To roll one back, name it with `--path`.

A folder that the backup skipped or could not read keeps its owner, mode and attributes, and so does a volume that was missing. That holds for `--overwrite` too.

Sometimes `--delete` cannot tell whether the backup left a path out. It then spares the path, names it and exits 1. That happens in three cases:

- The backup's [record of what it left out](../docs/formats/tree.md#what-a-backup-left-out) ran out of room.
- A folder is encrypted with fscrypt, and its key is missing.
- The backup is a redacted copy, and one of its exclusions or skipped paths had a redacted name in it.

A redacted copy does not record which paths were redacted, so `--delete` removes those.
Unless you give `--yes`, it asks first for any redacted copy, a backup with over 24 KiB of exclusions, and [some old backups](../CHANGELOG.md#backups-that-older-releases-made).

### Mounts and replaced disks

A mount hides the files beneath it, so a backup that saw a tmpfs on `/var` says nothing about the real `/var`. A backup therefore records which volume it saw at each mount other than `/`.

| What is there now | What the rollback does |
| --- | --- |
| The same volume, even after a restart, under another device name or from a rescue system | It rolls the volume back. |
| Another volume, or a plain folder | It adds missing files there, and changes nothing else. It names what stays, rolls the other volumes back, and exits 1. |

A replaced disk, a copy on another volume and a tmpfs after a restart are all other volumes. So is a disk whose UUID cannot be read, as under macOS. To roll one back anyway, name its folder, or something in it, with `--path`:

```sh
lockvault restore latest /srv/share --source files-1 --delete --path .   # the backup's top
lockvault restore latest / --source web1 --delete --path /var            # a mount under the top
```

In a [recovery plan](../docs/recover.md), write `paths: [.]`. A restore into an empty folder or new volumes needs no `--path`. `--overwrite` alone checks volumes only if `DEST` is the folder that was backed up, or has its path on the same system.

A redacted copy does not record the volumes under its top, and nor does a backup with several thousand mounts. `--delete` removes nothing in such a mount unless `--path` names it. If it is no longer mounted, its folders keep their owners and modes too.

### Rolling back another folder

`--delete` works in the folder that was backed up: the one at its path, or the same folder of the same disk on a rescue system. Any other folder must look like a copy of it. Otherwise the restore exits 1 and changes nothing.

A folder looks like a copy in any of these cases. A file is unchanged if it has its saved size and time.

- It has more unchanged files than the rollback would delete.
- Over half of the backup's files are there unchanged, and the rollback would delete at most ten times as many.
- Over half of them are there by name, or exactly half unchanged, and the rollback would delete at most as many.

With `--path`, either the chosen paths or the whole backup must pass. A folder never passes if the rollback would have to unlock a part of it to look inside.

To roll it back anyway, as when ransomware has renamed every file, give `--yes` or `--path .`, with `--dry-run` first. Neither lifts the refusals below.

### The folder does not fit the backup

The message names the folder that you probably meant. These are the cases for a backup of `/home`, if `DEST` holds files. Symlinks to either folder make no difference.

| `DEST` is | Example | It is refused with |
| --- | --- | --- |
| Above the top | `/` | `--delete` or `--overwrite`. One file, or a relative `--path`, may still be overwritten. |
| A folder with an entry named like the top, where the backup has none | `/mnt/root`, which has `home` | `--delete`, or an absolute `--path` |
| A folder that the backup holds, with its contents | `/home/ana` | `--delete`, or an absolute `--path` in it |
| A folder under the top whose contents the backup lacks | An excluded `/home/db` | `--delete`, unless it [looks like a copy](#rolling-back-another-folder), or has most of the top's names and you give `--yes` |
| A folder of another name, with entries that the top lacks | `/mnt/root` | An absolute `--path` that stands for the whole backup |

### `latest` may be another job's backup

If a source has saved several things, `latest` and `last-normal` may not be the backup that you have in mind. So they refuse to overwrite the places below, unless that is the folder which was backed up. **Give `--job` or an ID instead.**

| The source also has | Refused `DEST` |
| --- | --- |
| Backups of other paths, which take turns with these | Any other place |
| A recent backup with another top | Any disk, and any other folder that holds files. A stream or an image may go into one, unless a folder or symlink there has its name. |
| A backup with another top, of any age | A folder that holds one of its paths, or lies in one and has files. If it is an image, any disk. |

Recent means newer, or up to 65 days older, and includes parked backups.

The top of a backup with paths that this one lacks is refused too, if the two take turns, or if that one is recent and has another top. A `--path` under it is allowed, unless this backup has only part of that path and the other has more.

### What is never replaced

A rollback names each of these, restores the rest, deletes nothing, and exits 1.

| What is there | Why it stays |
| --- | --- |
| A folder in place of a file or link, if it holds something that `--delete` would spare | It may hold files that no backup has. |
| Such a folder that contains a mount, or lies in an overlay's lower layer | It cannot be moved. |
| A file that is itself mounted | It cannot be moved. |
| A read-only mount under which the backup has anything, even unchanged | The restore needs a hidden folder on each volume. |
| A symlink that the backup followed, such as `/lib` in a backup of `/lib/systemd` | The backup may hold only part of its target. |
| A symlink or a file on the way to a `--path` | You did not ask for it to be replaced. |
