# S48: Cleanup at the other site failed a stream that it had yet to hear of

Fixed. An upload stores no pack before both sites have logged it.

**Who found it.** The simulation, in seed 324441 of `mild`.

**How it showed.** With no fault but a slow message, a stream exited 5 beside a `gc`: six of its chunks were no longer stored. Nothing was committed.

**Cause.** An upload is opened at the twin in the background, and its first packs could get there earlier. The twin's cleanup waits only for uploads that it knows, so two cycles reclaimed the pack. A folder is then read again, but a stream cannot be.

**Fix.** The gateway waits for the twin before it stores a pack, and not only at the commit.

**Test.** `TestR4_CleanupAtTheTwinTakesNothingOfAnUploadThatItHasYetToHearOf` fails without the fix.

**Cost.** An upload's first pack can wait for one crossing between the sites. Small backups have no upload.
