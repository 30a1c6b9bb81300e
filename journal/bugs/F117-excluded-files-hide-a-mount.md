# F117: A job that excludes each file of a mount forgets it

Open. No fix was tried.

**Found by** a developer (a model), by reading. It is what [E15](E15-another-job-accepts-a-missing-mount.md) left.

**How it shows.** A mount holds only images, and a quick job for the same paths excludes `*.iso`. If the mount is missing at the next full backup, that exits 0, and can displace the last one with the images.

**Cause.** A mount that is there and gives no file counts as emptied.

**A way to fix it.** Have the walk say that a pattern left something out on that mount, and keep expecting it then.

**Test.** `TestKnownBug_F117_AJobThatExcludesEachFileOfAMountForgetsIt`.
