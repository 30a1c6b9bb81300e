# C73: A resume left a read-only folder writable

Fixed. A restore notes each folder before it unlocks it, and the next try locks it again.

**How it showed.** Found by a tester of the client. An ordinary user's restore of folders with mode 0555 was killed during its renames. The same command exited 0, and in 3 of 20 runs one folder was 0755.

**Cause.** A folder can be renamed only while it is writable, so the restore unlocks it for that moment. A kill left it so, and a resume touches nothing that is in place.
The same held for a folder that was being taken back, looked into or pruned, for one that only leads to a `--path`, and for `DEST`.

**Fix.** `restore/unlocked.go`. A slip in the hidden folder holds the folder's path and mode while it is unlocked. A resume locks each such folder whose mode is still the unlocked one.

**Test.** `TestAResumeLocksTheFoldersThatAKillLeftUnlocked`. Root unlocks nothing, so it runs only as an ordinary user.

**Cost.** One small file is made and removed each time. Slips are a new format, with version 1.

**Limits.** A slip is not synced, so a power cut can lose it, and a full disk can refuse it. A read-only `DEST` has none before the hidden folder is made or after it is removed. Only the same command reads the slips.

**Not taken.** Locking every placed folder whose mode is the backup's plus 0700. That would undo a `chmod u+w` by its owner.
