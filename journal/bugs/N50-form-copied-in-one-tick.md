# N50: A form that was copied in the same tick makes a neighbour a lookalike

Open. Nothing is redacted without a ruling, and no case closes too soon.

**How it showed.** `TestTheSameFormInAnotherPatientsFolderIsNoLookalike` had been made to wait until its two forms had different change times. Without that wait, the other patient's whole folder is a lookalike whenever both forms are written in one tick of the clock.
It shows among the surer ones, so an officer who includes them all would redact that patient's files too.

**Cause.** Since [N6d](N6-case-closes-over-snapshots.md), only the change time tells a copy of a file from its snapshot.

**How likely.** `TestKnownBug_N50_` gets equal times by writing the files back to back. A run of the real programs, with 100 copies by Python's `shutil.copy2`, had no lookalike. Recent Linux kernels give finer times to files whose times were read, so older ones should show it more often.

**Not built.** A folder beside the case's own, in a backup that holds both, could be exempt if the two files have different inode numbers. That would miss a snapshot which lies right there and shows other numbers.

**A fix that was unsound.** c9adb02e and 29c35718 took another inode of the same device, in a folder beside the case's, for a copy. A second reader saw that a tree keeps the device only for hard links.
So a renamed folder on a share that renumbers its files would have let a case close too soon. Both were removed.
