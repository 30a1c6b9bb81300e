# W11: Immutable and append-only flags were lost without a word

Fixed. The code for macOS and Windows compiles, and has never been run: there was no such machine.

**Found by** a model that [tried the manual's warnings](../warnings.md).

**How it showed.** An append-only log came back as a plain file, with exit 0 and no note. ACLs on macOS and Windows were not read at all.

**Fix.** The tree holds flags and those ACLs as reserved extended attributes. So its encoding is unchanged, unchanged files inherit them, and `diff` sees them. A restore sets them after all is in place, since an immutable entry can be neither renamed into place nor taken back at an erasure. It reads each flag back, and counts a refusal as it does for other metadata. Flags that work only on an empty file, such as `C` on btrfs, are also set when the file is made.

At first every refused flag failed the restore, so a VM image from btrfs, which has `C`, gave exit 1 on ext4. Flags that only tune storage now get just the note. The real program was tried by hand on ext4, XFS and btrfs.

Coverage rules went from 2 to 3, so the first backup after the upgrade reads every file. It would otherwise inherit entries without flags.

| Rejected | Why |
| --- | --- |
| A warning at the backup, which was the first fix | Whoever restores does not see it, and the files are still wrong. |
| Exit 7 | No content is missing, and one immutable `resolv.conf` would make every backup incomplete. |
| A new field in the tree | Older clients could not read such a backup at all. On Linux they now restore it and name the attribute that they cannot set. |
| Only the flags that `statx` reports | It lacks `A`, `C`, `S` and `D`, which databases use. |
| Have a rollback lift flags | An older backup does not say that a file had none, and the flag is there to stop just such a change. |

**Cost.** None for an unchanged file. On Linux an opened file or folder takes `statx` and one `ioctl`, where it took `statx` and `fstat` since the first fix. The `ioctl` is left out where `statx` says that the file system has no flags, as on NFS. macOS and Windows make one more call for each opened entry.

**Tests.** `TestABackupSavesFlagsAndTheNextKeepsThem` and `TestFlagsComeBackAndDoNotHinderTheRestore` need root. `TestARestoreNamesTheFlagsAndACLsThatItCannotPutBack` and `TestAUserGetsTheFlagsThatNeedNoPrivilegeAndANoteOfTheRest` do not.
