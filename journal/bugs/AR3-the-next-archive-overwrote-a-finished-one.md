# AR3: The next archive overwrote a finished one

Fixed.

**Found by** a tester who tried public bug reports (a model).

**How it showed.** A writing was killed while it removed `unfinished/`. The next month's, aimed at the same folder, exited 0 and destroyed it.

**Cause.** Any folder with `unfinished/` counted as resumable, and one without an owner's file was claimed. That file went before the rest.

**Fix.** A writer takes a folder only if it is empty, or if the owner's file names this very archive. It looks before the cluster records anything, and again under the folder's lock. The owner's file is removed last. A work folder that cannot be removed is a note, and no longer hides the digest.

**Cost.** A resumed writing lists the archives once more.

**Test.** `TestAR3_NoWritingTakesAnotherArchivesFolder`.
