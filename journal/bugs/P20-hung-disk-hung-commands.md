# P20: One node's hung disk made commands hang for good

Fixed. A node whose disk has not answered for 40 seconds ends, and so counts as down.

**Who found it.** A tester of the core.

**How it showed.** A follower's data or state disk was frozen, and then the map changed. About one in eight calls of `list`, `cat`, `hold --source` and `policy set` never returned. `gc --wait` failed, and `check` waited a minute. With the state disk frozen, `status` said "Healthy".

**Cause.** The node answered pings, so nobody gave up on it. It held the lock on its map while it wrote that, and every client's call waited for the lock. Compaction, the scrub of keys and the spreading of a map each wait for any node that is alive.

**Fix.** One rule for all of those waits (`node/hung.go`). The node writes a byte to each of its folders every 5 seconds. If one hangs for 40, the process replaces itself, and the next does not listen until all answer. The seconds are counted one by one, so a pause of the process is not blamed on the disk.

**Test.** `TestANodeEndsWhenADiskHangsAndNotWhenItIsSlow` fails without the fix. The tester's script passes on frozen file systems, for each of the three folders.

**Cost.** One sync for each folder every 5 seconds, and at a start. A call can still wait about 45 seconds for the node to end, and a change of a quota or a revocation exits 6 meanwhile. A disk that all nodes share, and that stalls for that long, restarts them all.

**Not taken.** Pebble's checks of a disk's health allow one operation on a file at a time, and start a goroutine for each file. To time every operation would take a long sync of a large file for a hang. A limit of 20 seconds would have ended the node in the test of slow nodes, whose syncs take that long and which must come back by itself. The first limit, 30, met another test's syncs of exactly that length, and failed it now and then.
