# S27: `check --read-data` read only four of a key's six shards

Fixed. It has every node read all of its key slots.

**Who found it.** A tester of the data path.

**How it showed.** One slot rotted on a running node. `check --read-data` and `status --wait-healthy` exited 0. With the other site and two more holders down, the backup could not be restored.

**Cause.** The check opened each manifest with an ordinary read, which asks four holders. Only the hourly scrub read the rest.

**Fix.** It runs that scrub on each node of the cell. A node that lacks a shard has queued its repair before the check goes on, so `status` is not healthy until that is done.

**Test.** `TestR14_ACheckOfTheDataReadsEveryShardOfAKey`, which fails without the fix.

**Cost.** One reading of each node's slots for each such check, and the call `keys.scrub`.
