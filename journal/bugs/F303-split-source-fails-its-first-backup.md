# F303: A second backup in an added cell fails a source's running first one

Open. That backup exits 1 and commits nothing, and a repeat works.

**Who found it.** The developer who fixed [F301](F301-cell-add-splits-a-new-source.md) (a model), as what that fix leaves.

**How it shows.** A source has a quota, and a catalog cell is added while its first backup runs. A client of 0.6.0 then saves a second backup, which at level 4 must be a stream or an image. It goes to the new cell. Below format level 3 the first fails even without a second.

**Cause.** Under a quota, a source may not start in an earlier cell once it has backups in another, which may have stopped counting the earlier one.

**What to try.** No fix has been tried. A cell's usage could say whether that cell still counts the others, and the backup could commit if it does.

**Test.** `TestKnownBug_F303_AnOldClientsSecondBackupFailsTheRunningFirst`.
