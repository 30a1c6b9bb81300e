# F228: The recipes for Barman and pgBackRest could go live without archived rows

Fixed in the manual.

**Found by** a tester of the clients (a model).

**How it showed.** With the endpoint down for 30 s, a recovery by Barman went live with 1,100 of 6,100 rows. After an earlier recovery, one went live with 100 of 3,100. A standby's `X.partial` kept the real server from archiving `X`.

**Cause.** `restore_command` passed on exits that PostgreSQL takes for the end of the WAL. The recovery's target stayed in `postgresql.auto.conf`. Barman gives `X.partial` for a missing `X`, and the recipe compared with that.

**Fix.** Both recipes turn every exit but 1 into 255, and end by removing the settings. Barman's archiving leaves `.partial` segments out.

**A try that failed.** Storing first, and comparing only after a refusal. The test's repeat then failed: Barman 3.4 gives `X.partial` even when it has `X`, and so would in a recovery.

**Cost.** An outage stops the recovering server, which must be started again. What a standby got of the old timeline's last segment is recovered only by following the new timeline. Unlike `wal-fetch`, neither tool tells a missing segment from the WAL's end.

**Test.** `TestBarmanRecoversToAMomentOverS3`, `TestPgBackRestRecoversToAMomentOverS3` and `TestTheBarmanRecipeRefusesAClonesWAL`.
