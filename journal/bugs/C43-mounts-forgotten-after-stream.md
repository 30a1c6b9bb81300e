# C43: One of thousands of mounts could go missing unnoticed after a stream

Fixed. The mounts for which a manifest has no room are summed up in it, and a sum that the mounts of the day do not explain makes the backup incomplete.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** With 2,400 mounts, a backup, a stream of the same source, and the last mount gone, the next backup exited 0.

**Cause.** [C18](C18-missing-mount-unnoticed.md) finds such mounts in the last backup's tree. A stream has no such tree, and carried on only the manifest's paths and 2,048 digests.

**Fix.** `source/mountsums.go`. Each group of 64 mounts leaves the XOR of their 256-bit hashes. Gaussian elimination finds the members among the mounts that are there later, whatever has been added.
If that fails, the walk's empty folders are tried too, which names a mount that has left its folder behind. Otherwise the folder above is named, and the group is carried on until it is solved or accepted.

**Tests.** `TestR17_AMountForWhichNoDigestHadRoomIsMissedAfterOtherBackups`, and `TestSumsYieldTheirMountsWhateverIsAddedUnlessOneIsMissing` with 100,000 mounts.

**Cost.** A field in the manifest, of 40 bytes for 64 mounts. After a stream, a backup of a part of that folder is incomplete too if an unnamed mount is missing elsewhere in it, and so is one for which the mounts have more than tripled, or near 100,000 have grown by a quarter.
A redacted copy keeps the sums, so whoever may restore it can test a guess at a mount's path.

**Rejected.** A count lets a new mount hide a missing one. A pointer to the last backup with marks fails once that has expired. A larger manifest only moves the limit, and goes through the log.
