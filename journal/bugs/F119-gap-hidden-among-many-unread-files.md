# F119: Among very many unreadable files, a missing share makes no gap

Open. No fix was tried. It is what [F101](F101-incomplete-backup-gave-way-to-a-worse-one.md) left.

**Found by** a tester of the fixes (a model).

**How it shows.** 1,500 files beside a share were unreadable every night. The share went missing, which exit 7 named, and a policy expired its last backup.

**Cause.** Past 16 KiB of paths, a manifest lists their folder in their place. That one gap then stands for the share too.

**A way to fix it.** List missing mounts and unreadable folders apart from files.

**Test.** `TestKnownBug_F119_AGapIsHiddenInAFolderThatStandsForManyUnreadFiles`.
