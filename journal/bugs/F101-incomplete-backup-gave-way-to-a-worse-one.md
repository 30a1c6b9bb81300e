# F101: An incomplete backup gave way to one that lacked more

Fixed. It needs level 3.

**Found by** a developer (a model), by reading.

**How it showed.** A machine had one unreadable path every night, so all its backups were incomplete. A share then went missing too. A policy expired the last backup that had the share.

**Cause.** Being incomplete was one bit, and equal flaws let the later backup stand in.

**Fix.** An incomplete backup has a tag for each gap: a folder, a large file or many files that it could not read, and that an earlier backup has. See [the design](../what-a-backup-leaves-out.md).

**Cost.** An incomplete backup looks each of its unread paths up in its predecessor. Fewer than 25 small files make no gap, which was [F202](F202-last-whole-copy-expired.md).

**Tests.** `TestR17_AnIncompleteBackupIsNotDisplacedByOneThatLacksMore`.
