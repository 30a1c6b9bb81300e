# TR7: A stopped restore overruled a later request

Fixed in 0.9.0. It came with the fix of CH7, and was never released.

**Found by** a tester (a model), with `stopped-restore-overrules-a-later-request`.

**How it showed.** After `restore OLD_ID` was killed, `restore latest --at NOW` into that folder finished the old backup, and exited 0.

**Cause.** The client asked what `latest` had been at the staged backup's own date, which is always that backup.

**Fix.** It asks what `latest` was when the staging last changed. With `--at` or `last-normal` it never takes another backup than it has just chosen.

**Cost.** If the newer backup was saved before the restore stopped, the repeat says "not empty", as in 0.8.0, and needs the old backup's ID.

A later tester stopped the resumed restore too. That moved the staging's time past the newer backup, and the third run said "not empty". A resume now keeps the first time in an empty file in the staging.

**Tests.** `TestTR7_*` in `cmd/lockvault` and `internal/client/restore`. The test of CH7 now dates its staging before the newer backup.
