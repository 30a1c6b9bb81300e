# D66: A state disk that was mounted under a running node went unnoticed if its mark was equal, or it had none

Fixed. A mark counts as stored only if its path still leads to the open file, and the node starts again if not.

**Who found it.** A tester of the fix of [D65](D65-late-mount-lost-its-marks.md).

**How it showed.** After such a mount, `erase` exited 0 with the raised mark in the hidden file alone. On older data disks, with the other site down, the erased backup then restored.

**Cause.** The check compared the marks' values, and only every 5 seconds.

**Fix.** Each synced write ends with `folder.StillNamed`, as those of keys and logs do.

**Test.** `TestR16_AMarkTellsOfAnotherAtItsPathAndLeavesThatAlone` works on real files, and fails if only the values are compared.

**Cost.** Two `stat` calls for each sync of a mark.
