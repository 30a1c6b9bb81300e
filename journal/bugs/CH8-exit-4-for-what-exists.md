# CH8: Exit 4 was given for what exists

Fixed in 0.9.0. Released in 0.7.0 and 0.8.0.

**Found by** a tester (a model), with `recovery-goes-live-without-a-silent-sites-wal` and `cat-latest-exits-4-beside-an-erasure`.

**How it showed.** East parked the last WAL segments and stopped. `wal-fetch` exited 4 for them, which has PostgreSQL go live. And `cat latest` exited 4 beside an erasure, although an older backup had the file throughout.

**Causes.** `WriteWAL` refused only where the segments in reach gave a sign of more. `cat` chose once.

**Fix.** While a site is unheard, a missing segment exits 5, and the message names `--one-site`, with which all is as before. History files answer as they did, since PostgreSQL probes for those that do not exist.
`cat`, `ls` and `restore` choose again if the backup has gone before they have given anything.

To reuse `--end-at-branch` would have needed no flag, but a recovery with a site destroyed would then also have dropped a failover's timeline in silence.

**Cost.** A recovery with a site down needs that flag, even if nothing was ever parked: the surviving site cannot know that. So does one to a moment near the end, since PostgreSQL reads ahead.

**Tests.** `TestCH8_*` in `internal/node/tests/parkednames` and `cmd/lockvault`. Two tests of Q4, one step of `e2e/sites/away_test.go` and the last recovery of `TestPostgreSQLIsRecoveredToAMomentByTheManual` demanded exit 4 with a site silent. They now give the flag, and demand the same.
