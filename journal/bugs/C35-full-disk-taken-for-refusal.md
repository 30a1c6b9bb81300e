# C35: A full disk passed for a refusal

Fixed. A restore that meets a full disk exits 5 and leaves the folder as it was, wherever that happens.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** On an ext4 that was given one more KiB for each try, one restore exited 0 without a file's attribute. Another exited 1 with 14 of 40 entries replaced. And a file with the 65,000 names that ext4 allows lacked one.

**Cause.** `ENOSPC` from `setxattr` was always taken to be about the inode. That from moving an old entry aside lost its kind. The staging holds one more name of each linked file.

**Fix.** The first counts as a full disk if under 1 MiB is free, and `EDQUOT` always does. The second keeps its kind. The last name takes over the staging's own.

**Tests.** `TestADiskThatFillsAtAnyPointLeavesEachEntryOldOrNewAndResumes`, which needs root, and `TestAFileWithAsManyNamesAsItsVolumeAllows`.

**Cost.** None.
