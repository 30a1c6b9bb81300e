# LI3: Machines that restored at once through one full link exited 5

Fixed in 0.9.0. 0.7.0 and 0.8.0 have it. The same command resumed the restore.

**Found by** a tester, a model, on real processes.

**How it showed.** 25 machines restored 16 MiB each through 20 Mbit/s with a buffer of 50 ms. Ten exited 5, saying that a node does not answer or that the lease ran out. With more patience alone none failed in 265 s, but none finished either, and 631 MiB crossed for 400.

**Cause.** As in [LI2](LI2-crowd-on-a-full-uplink-saves-nothing.md), a connection that TCP had backed off was taken for a dead node, and its half-received reply was fetched again. A call that failed for 15 s ended the restore, whatever its other reads received. The first reads shared a connection with the lease. A node also dropped a connection that did not take 240 KiB in 30 s.

**Fix.** That of LI2, for reads. On a slow path a restore does not read from the holders, and neither a broken call nor a late lease ends it. Large reads keep off the lease's connection from the first. A node drops only a connection that takes nothing. [The design](../full-links-at-the-client.md) has the figures.

**Cost.** As for LI2. A restore with a read of 256 KiB or more makes its second connection one call sooner.

**Test.** Those that begin `TestLI3_` in `internal/node/tests/limits`.
