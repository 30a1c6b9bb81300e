# C79: A rollback emptied an encrypted folder that the backup could not read

Fixed. A folder that lacks its key is itself unreadable, and `--delete` spares it.

**How it showed.** Found by a tester of the client. `/home` was backed up while a user with an fscrypt home was logged out: exit 7. A later `restore --delete`, with her logged in, removed all of her files and exited 0.

**Cause.** Without its key, such a folder lists scrambled names. The backup saved its folders and links under those, and recorded its files as left out under those. The real names were in neither.

**Fix.** `source/keyless_linux.go`. A folder lacks its key if all of its names have the scrambled form, it is encrypted, its volume does not have the key, and no file under it opens. The last test is for keys in a session's keyring.
`--delete` asks the same of each folder that it would prune, since no exclusion can match a scrambled name. In a backup by 0.4.0 it doubts a folder in which all that was saved, and something that was left out, has such names.

**Limits.** A backup by 0.4.0 has no sign of a folder without its key that held no file at all, only folders and links. A rollback to it replaces those with their scrambled names.

**Tests.** `TestR17_AFolderWithoutItsKeyIsNamedAndSpared`, which needs root, and `TestDeleteSparesAFolderThatAnOlderBackupListedWithoutItsKey`.

**Cost.** A backup no longer holds the scrambled folders and links. A rollback that meets a folder without its key, which the backup did not leave out, exits 1.
