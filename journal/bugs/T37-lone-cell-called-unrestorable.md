# T37: After `accept-old`, `status` called restorable backups unrestorable

Fixed. A lone cell that is short only of packs which no backup needs counts as readable.

**Who found it.** A tester of the operator's tools. A developer reproduced it on real processes.

**How it showed.** East, of two cells, went back to old disks, and west was gone. One cell had forgotten backups and got `accept-old`. The other had forgotten only the packs of those backups.
Every listed backup restored, and `check` found no damage. But `status` said for good that some could not be restored. The guard of `site replace west` reads the same figure, and demanded `--accept-loss`.

**Cause.** A cell that is short of packs notes that it is an unfinished copy, and reports all its shards as missing. Only the backfill took that back when no backup needs them, and it does not run in a cell that has started without its twin.

**Fix.** The check of [D59](D59-older-disks-outcount-new-marks.md), which such a cell makes anyway, takes it back too, if no key is missing either. Its result lapses when the cell takes up records from its twin's nodes.
The guard still makes its own check at the time of the request.

**Tests.** `TestAfterAcceptOldStatusAsksOnlyForThePacksThatBackupsNeed` fails without the fix. `TestStatusSaysThatALoneCellLacksPacksThatBackupsNeed` shows the other side.

**Cost.** A site of one cell makes that check too, while it is alone and an unfinished copy.
