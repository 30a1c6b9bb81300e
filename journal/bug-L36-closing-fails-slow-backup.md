# L36: Closing a case fails a slow small backup of its sources

Open. It is the cost of [L6](bug-L6-case-closes-over-small-backup.md)'s fix, which stays, since a case that closes over its file is worse.

**How it shows.** In the recorded check (seed 6005), a slow node held a small backup up for 4 s while a case on its source closed. The backup exited 5.

**Cause.** The case's paths are gone once it has closed, so a backup that outlasts the closing cannot be searched for them, and gives up.

**Left to try.** No fix has been tried. A client whose small try is slow could open an upload, for which a closing waits. That adds log entries when the cluster is busiest.

**Test.** `TestKnownBug_L36_AClosingFailsASlowSmallBackupWithoutItsFiles` in `changes`, where the source is what is slow.
