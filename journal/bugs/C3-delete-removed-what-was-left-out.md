# C3: A rollback removed files that the backup had left out

Fixed. A rollback spares all that the record of the backup may stand for, also inside a folder that it replaces, and a redacted copy keeps that record.

**Who found it.** The review of 0.4.0.

**How it showed.** `--delete` removed a skipped credential and caches under a named path, an excluded key in a folder that a link replaced, and an excluded database after a redaction. Each time the exit code was 0.

**Cause.** The record let a folder stand for all under it, but its reader stopped climbing at a named path. Replacing a folder asked nobody. A redaction dropped the record.

**Fix.**
- `restore/reach.go` answers for the pruner, the merge and the dry run alike. A folder that holds something spared is not replaced, and a dry run lists what goes with one that is.
- A folder in a record of 0.4.0 stands for the named paths under it too. What is spared only for that, or because the record has shrunk to the top, is named with exit 1.
- New records keep each named path's entries apart, and say so in `Coverage.stops_at_named`.
- A redacted copy keeps the patterns and paths, widened where they have a redacted name in them. The top that a redaction adds to its paths no longer counts as named.
- A file that was saved without some attributes, and is otherwise right, is left alone.
- A volume's own folders are listed as spared. An empty `lost+found` that is not at the top of a volume is deleted like any new folder, which `TestDeleteEndsEqualToTheBackupAndSparesWhatItLeftOut` now expects. `TestDeleteSparesAVolumesOwnFoldersAndSaysSo` has the other case.

**Tests.** `TestDeleteSparesWhatAFolderAboveANamedPathStandsFor`, `TestAFolderGivesWayOnlyIfTheBackupSpeaksForAllInIt`, `TestDeleteGoesByWhatARedactedCopyStillRecords`, `TestARedactedCopyStillSaysWhatWasLeftOut`,
`TestAFileKeepsTheAttributesThatItsBackupCouldNotRead`, `TestWhatANamedPathLeftOutIsSparedHoweverShortTheRecord`, and the seeded `TestARollbackChangesNothingOutsideTheBackupsScope`.
The script `delete-removes-excluded-in-replaced-folder` took a dry run that exits 1 for "could not tell". That is the script's fault. Its replacement also demands that the key stays, that the dry run names it, and that both runs exit 1. It fails on 0.4.0; `TestAFolderGivesWayOnlyIfTheBackupSpeaksForAllInIt` demands the same.

**Cost.** One new field in the manifest. By a backup of 0.4.0, nothing is deleted under a named path in a skipped folder. A copy that 0.4.0 redacted has lost its record for good, so `--delete` still asks first.

**Not taken.** Recording the redacted paths' folders as left out. One redacted file at the top would then make the whole copy useless for a rollback.

**Attacked.** 1,050 random trees were edited and rolled back after a dry run: as root, without root, and from backups by 0.4.0. No file was lost that the backup lacked, and each dry run matched. Aimed cases found [C31](C31-link-saved-as-folder.md), [C33](C33-rollback-left-an-acl.md), [C34](C34-dry-run-differed.md) and [C35](C35-full-disk-taken-for-refusal.md).
