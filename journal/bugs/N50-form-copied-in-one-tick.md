# N50: A form that was copied in the same tick makes a neighbour a lookalike

Fixed for a case on a folder, in backups of the live disk. Nothing was redacted without a ruling, and no case closes too soon.

**How it showed.** `TestTheSameFormInAnotherPatientsFolderIsNoLookalike` had been made to wait until its two forms had different change times. Without that wait, the other patient's whole folder is a lookalike whenever both forms are written in one tick of the clock.
It shows among the surer ones, so an officer who includes them all would redact that patient's files too.

**Cause.** Since [N6d](N6-case-closes-over-snapshots.md), only the change time tells a copy of a file from its snapshot.

**How likely.** `TestN50_` gets equal times by writing the files back to back. A run of the real programs, with 100 copies by Python's `shutil.copy2`, had no lookalike. Recent Linux kernels give finer times to files whose times were read, so older ones should show it more often.

**Fix.** A fingerprint also keeps the device and inode at which its file was seen. In a folder beside the case's, another inode of that device is a copy. A folder that was only renamed keeps its inodes, and stays a lookalike.
The bug had also failed `TestErasureRequests` in two of five runs of the suite.

The first fix also exempted the top of an old backup that had no inode numbers, so a case closed too soon. `TestACaseFindsAnEarlierBackupThroughASymlinkToItsVeryFolder` caught that.

**What is left.** Such a neighbour still needs a ruling inside a snapshot that was saved under another path, or if the case names the one file.
