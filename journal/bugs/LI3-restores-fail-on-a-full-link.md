# LI3: Machines that restore at once through one full link exit 5

Open. 0.7.0 has it. The same command resumes the restore.

**Found by** a tester, a model, on real processes.

**How it showed.** 25 machines restored 16 MiB each through 20 Mbit/s with a buffer of 50 ms. Ten exited 5, saying that a node does not answer or that the lease ran out. Two at a time passed, and so did one `recover` with 200 at once on 100 Mbit/s.

**Cause.** As in [LI2](LI2-crowd-on-a-full-uplink-saves-nothing.md), a connection that TCP has backed off is taken for a dead node, and its half-received reply is fetched again. A call that fails for 15 s ends the restore, whatever its other reads receive. By reading, the first reads also share a connection with the lease.

**What was tried.** With more patience alone, the tester saw none fail in 265 s. But none finished either, and 631 MiB crossed for 400.

**The fix that is left to try.** Silence proves nothing while the client still receives from other nodes, and a client opens fewer connections when they stall.

**Test.** `TestKnownBug_LI3_RestoresThroughAFullLinkFail` in `internal/node/tests/limits` has twelve machines share 2 Mbit/s, with a model of TCP's backoff. Two at a time keep its promise.
