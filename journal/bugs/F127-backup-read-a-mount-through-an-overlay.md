# F127: A backup copied other sources through an overlay, or a file that was bound late

Fixed.

**Found by** a developer and a tester (both models).

**How it showed.** As [J4](J4-backup-walked-into-a-mount.md), through an overlay with a lower layer in `lockvault mount`, or one file of it that was bound after the backup began.

**Cause.** Only a mount's own type was looked at, and late mounts only at folders.

**Fix.** An overlay's lower layers are looked up in the kernel's table. A file on another device than its folder is looked up too, once for each device. Both are skipped with a note, unless they are named.

**Cost.** Changes that are made in such an overlay are saved only if it is named, or its upper folder is. A share of a mount, and a layer that was given by a relative path or through a link, do not show in the table. They are saved, as a copy of those files would be.

**Test.** `TestF127_ABackupLeavesOutAnOverlayAndALateBindOfAMountOfBackups`.

**What the first fix broke.** An overlay was skipped if backups were later mounted where its layer had once been. The mount must now be the older, unless the layer's path names a backup. The same test covers it.
