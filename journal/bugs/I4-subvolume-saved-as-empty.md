# I4: A nested subvolume was saved as empty

Fixed.

**Found by** a tester of snapshots and images (a model).

**How it showed.** `backup SNAPSHOT/db --as /srv/db` saved no file with exit 0 where `db` was a nested subvolume, and a rollback then deleted the live files. One that was renamed after the snapshot was skipped as "a snapshot".

**Cause.** Placeholders were looked for under the path, and not at it. A live name that had gone was taken for a deleted subvolume.

**Fix.** The backup exits 1 if the path is a stub, or stands for a mount point or something in it. btrfs still lists a stub with its subvolume's number, so root looks that up:
only one that is deleted, or is a pristine snapshot of the same origin, is skipped. To call every missing name incomplete was simpler, but each rotation of snapshots would then have exited 7.

**Cost.** Other users than root get exit 7 for a nested snapshot that has been deleted or renamed since.

**Test.** `TestI4_WhatASnapshotLacksIsNeverSavedAsEmpty`.

A mount that a snapshot lacked was also called "not mounted now". It now gets the right reason: `TestAMountThatASnapshotLacksIsNotCalledGone`.
