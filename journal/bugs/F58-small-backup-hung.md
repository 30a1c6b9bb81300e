# F58: A small backup hung in its commit, once

Open. The cause is not known.

**Found by** the recorded check, with seed 101 and `--only skew,cut,kill_site,roll_back_site`.

**How it showed.** A backup of about 1 MB with `--park` and `--site west` was stopped after seven minutes. It had begun eight seconds after east came back on old disks, while east was copying packs. Its client was waiting for the answer to its first `Save`, and the node answered its pings. Later cuts and restarts of east did not free it. Nothing was committed, and other backups went on. The machine was short of memory at the time.

**What was tried.** Reading the gateway, the groups, the claims and the transport showed no wait without an end. Further runs with those faults, over 85,000 requests in all, did not repeat it. The node's goroutines were not kept.

**To settle it,** run `lockvault dev profile` while a command hangs. A `Save` has no deadline at either end, and one would at least bound the wait.
