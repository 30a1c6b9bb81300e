# F228: The recipes for Barman and pgBackRest could go live without archived rows

Fixed in the manual.

**Found by** a tester of the clients (a model).

**How it showed.** With the endpoint down for 30 s, a recovery by Barman went live with 1,100 of 6,100 rows. After an earlier recovery, one went live with 100 of 3,100. A standby's `X.partial` kept the real server from archiving `X`.

**Cause.** `restore_command` passed on exits that PostgreSQL takes for the end of the WAL. The recovery's target stayed in `postgresql.auto.conf`. Barman gives `X.partial` for a missing `X`, and the recipe compared with that.

**Fix.** Both recipes turn every exit but 1 into 255, and end by removing the settings. Barman's archiving stores first, under the tag that refuses a taken name, and compares only after a failure.

**Cost.** An outage stops the recovering server, which must be started again. The archiving now rests on the tag alone, so it needs this release's endpoint. Unlike `wal-fetch`, neither tool tells a missing segment from the WAL's end.

**Test.** `TestBarmanRecoversToAMomentOverS3`, `TestPgBackRestRecoversToAMomentOverS3` and `TestTheBarmanRecipeRefusesAClonesWAL`.
