# F345: `--path /app` rolled back only one job's part of `app`

Fixed.

**Found by** a tester of the clients (a model), who saw it once. A developer (a model) reproduced it.

**How it showed.** The case of [F241](F241-rollback-of-part-of-a-path.md) still exited 0 with `--path /app` for `/srv/app`.

**Cause.** A restore reads an absolute path outside the top as one that starts at the top. The check took it for the machine's `/app`.

**Fix.** The check reads it as the restore does.

**Cost.** None.

**Test.** `TestF241_LatestRollsBackNoPathOfWhichAnotherJobHasMore` has that spelling now.
