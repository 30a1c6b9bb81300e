# C72: A plain logout failed a whole dump

Fixed. Since [N2](N2-failed-pipe-is-committed.md) the backup does not look at terminals at all.

**As of 0.5.0:** Fixed. A logout that sends the writers no signal fails no backup that can see them.

**How it showed.** Found by a tester who attacked C67's fix. `dump | timeout 1h lockvault backup` ran in the background, and the user typed `exit`. The dump ran to its end, and the backup exited 1. No release had this bug.

**Cause.** Under `timeout` the backup does not get its writer's hang-up, so it took the loss of the terminal for one.

**Fix.** A witness in the writer's process group tells whether the signal came ([C70](C70-trapped-hang-up-cuts-dump.md)).

**Test.** `TestALogoutThatSignalsNobodyFailsNoBackup` (removed).

**Cost.** The loss of the terminal still stands for a hang-up if the writer is in another session, or under `timeout` if it is another user's. Nothing else would show that it was killed.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N2](N2-failed-pipe-is-committed.md) cover this now.
