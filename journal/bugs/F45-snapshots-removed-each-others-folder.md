# F45: Backups that took snapshots at once removed each other's folder

Fixed. A lock counts only on the folder that still has the name.

**Found by** a run of the whole suite on a busy machine, in `TestTheRealNightReadsLittleWithSnapshotsAndBitmaps`.

**How it showed.** `--snapshot` failed, since the folder that it had made and locked for the snapshot was gone.

**Cause,** by reading. A second backup took the new folder for a leftover, and removed it before the first had locked it. A third had listed it too, and made it again in order to remove it. The first then locked the removed folder, and saw that the name existed.

**Cost.** None.

**Test.** `TestF45_AFolderThatWasRemovedAndMadeAgainIsNotHeld`.
