# D46: A rebuilt cell's older disks passed the marks by their higher count of packs

Fixed. A log that takes over counts its packs on from the marks, so the disks that it replaced fall short with the next pack.

Found by a tester of the core.

**How it showed.** A cell of packs at east started once with its disks unmounted, and was made again from its twin. Ten locked backups were made. While west was down, the cell got its own disks back.
`status` said that every backup could be restored, and `site replace west` needed no `--accept-loss`. All ten were lost.

**Cause.** A rebuilt log counted only the packs that it had copied, and the marks were lowered to that. The older log had counted every pack that it ever had.

**Fix.** Before a log is called current, it logs by how many packs it is below its nodes' marks, and adds that to its count from then on. The marks for packs never fall.

**Test.** `TestR16_DisksFromBeforeACellWasRebuiltDoNotPassForTheLastCopy` fails without the fix.

**Cost.** One new command of the log, and one more round of calls in a cell as it starts.

**Limits.** Until the next pack the older disks pass, and rightly, since they lack none: `TestR16_ASitesOwnDisksAreWholeAfterOneStartWithoutThem`.
They can still outcount marks that were lost or are old. That is [D59](D59-older-disks-outcount-new-marks.md), which has tests of its own, and since which no replacement rests on this count.

**Attacked.** The packs that a rebuilt cell copied were counted again: [D52](D52-own-disks-called-short.md).
