# C73: A resume left a read-only folder writable

Fixed in 0.6.0: no folder is unlocked without its slip, and a read-only `DEST` is refused unless the restore sets its mode. See [A stopped restore only rolls forward](../restore-rolls-forward.md). The rest of this page describes 0.5.0.

**How it showed.** Found by a tester of the client. An ordinary user's restore of folders with mode 0555 was killed during its renames. The same command exited 0, and in 3 of 20 runs one folder was 0755.

**Cause.** A folder can be renamed only while it is writable, so the restore unlocks it for that moment. A kill left it so, and a resume touches nothing that is in place.
The same held for a folder that was being taken back, looked into or pruned, for one that only leads to a `--path`, and for `DEST`.

**Fix.** `restore/unlocked.go`. A slip in the hidden folder holds the folder's path and mode while it is unlocked. A resume locks each such folder whose mode is still the unlocked one.

**Tests.** `TestAResumeLocksTheFoldersThatAKillLeftUnlocked`, `TestASlipIsOnTheDiskWhileItsFolderIsUnlocked` and `TestKnownBug_C73_AKillAtTheVeryEndLeavesTheDestinationUnlocked` (removed). Root unlocks nothing, so they run only as an ordinary user.

**Cost.** One small file is made, synced against a power cut, and removed each time. Slips are a new format, with version 1.

**Open.** A read-only `DEST` must be unlocked before the hidden folder can be made, and until it is removed. A kill in those moments leaves it writable by its owner, and a resume mends that only if it restores the top's own mode. So does a kill on a disk that had no room for a slip. A restore may leave nothing elsewhere, as in [C42](C42-kill-after-last-rename.md), and a full disk must not keep it from undoing its work.
Only the same command reads the slips, and only that is promised to resume.

**Not taken.** Locking every placed folder whose mode is the backup's plus 0700. That would undo a `chmod u+w` by its owner.

**Since 0.6.0.** What is marked as removed went with the code that it tested. Since [a stopped restore only rolls forward](../restore-rolls-forward.md), the tests of that rule stand in.
