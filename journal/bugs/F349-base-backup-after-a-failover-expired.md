# F349: The recipe's policy expired the base backup that follows a failover

Fixed, in the manual's recipe.

**Found by** a tester of the clients (a model).

**How it showed.** A failover left a gap in the WAL, and a base backup was taken, as the manual says. Under `--daily 37` it expired after two days. No moment between it and the next night could then be recovered, where the manual promises 35 days.

**Cause.** A policy keeps each day's first backup, and that one was the second.

**Fix.** The recipe gives `--keep 37d` to each base backup that follows a failover, a recovery or a gap. The cluster cannot tell such a backup from any other.

**Cost.** One more base backup is kept for 37 days after each of those. One that was taken by the old recipe and is still there needs `lockvault lock ID --for 37d`.

**Test.** `TestF349_TheBaseBackupAfterAFailoverOutlastsTheDailyPolicy` takes the flag from the manual.
