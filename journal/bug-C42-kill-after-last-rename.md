# C42: After a kill at its very end, the same restore is refused

Open. Nothing is lost or wrong, and `--overwrite` finishes it without fetching anything.

**How it showed.** By reading. A restore that is killed after it has removed its hidden folder leaves a `DEST` that is not empty, so the same command exits 1. So does a kill during the renames, if volumes are mounted in `DEST`.

**Why the first cannot be fixed.** A restore must leave nothing of its own in `DEST`, and must refuse a `DEST` that is not empty, even one that it has just filled. Killed just before its exit, it leaves what a finished one does. A mark kept elsewhere has to go before the exit too, which only moves the moment.

**The second** was not attempted. The note that lets a resume pass over what is in place covers only the top folder of one volume.

**Test.** `TestKnownBug_C42_ARestoreIsKilledJustBeforeItExits`.
