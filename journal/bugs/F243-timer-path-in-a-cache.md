# F243: The timer stood down for a path inside a folder that the job left out

Fixed.

**Found by** a tester (a model), by reading.

**How it showed.** The timer saved `cache/app`. A job with `exclude-caches` named the folder above `cache`, and `cache/app/settings`. The timer stood down, and nothing saved the rest of `app`. A pattern did the same.

**Cause.** Only what was left out under a timer's path counted, and not a folder above it. An excluded folder on the way to a named path was not reported at all.

**Fix.** A path is not covered if a folder above it was skipped or excluded, unless the job names a path between the two.

**Cost.** None.

**Test.** `TestF243_TheTimerGoesOnForAPathInAFolderThatTheJobLeavesOut`.
