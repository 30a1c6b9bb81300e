# C42: After a kill at its very end, the same restore is refused

Partly fixed. A kill during the renames is resumed with volumes mounted too; after one at the very end nothing is lost or wrong, and `--overwrite` finishes it without fetching anything.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** By reading. A restore that is killed after it has removed its hidden folder leaves a `DEST` that is not empty, so the same command exits 1. So did a kill during the renames, if volumes are mounted in `DEST`.

**Why the first cannot be fixed.** A restore must leave nothing of its own in `DEST`, and must refuse a `DEST` that is not empty, even one that it has just filled. Killed just before its exit, it leaves what a finished one does. A mark kept elsewhere has to go before the exit too, which only moves the moment.

**Tried against that argument.**

- Accepting a `DEST` that holds just the backup. The command line's contract refuses any that is not empty, and a second restore into the same folder is the commonest slip.
- A mark that the kernel removes at exit, such as a lock or an unnamed file. The kernel removes it at a kill too.
- A second process that sees how the first ends, and then writes or removes the mark. A power cut, or the kill of a whole service, takes both. If it writes the mark, the bug stays. If it removes it, a finished restore leaves one.

**The second is fixed.** The note that lets a resume pass over what is in place now lists paths, on every volume: see [C46](C46-resume-placed-unchecked-files.md).

**Tests.** `TestARestoreKilledDuringItsRenamesIntoNewVolumesIsFinishedByTheSameCall`, and `TestKnownBug_C42_ARestoreIsKilledJustBeforeItExits`.
