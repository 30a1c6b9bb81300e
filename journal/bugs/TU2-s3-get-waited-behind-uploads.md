# TU2: An S3 GET waited behind uploads on a thin uplink

Fixed in 0.9.0. Nothing that was saved was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** Beside ten PUTs of 8 MiB over 2 Mbit/s, a GET of 100 KiB took 25 to 74 s, although the downlink was fast. It came with the fix of LI2, and was never released.

**Cause.** Puts and Reads took their turns in one queue.

**Fix.** Each direction has its own queue. The slowest GET took 1.3 s. Both still go by one measured rate.

**Cost.** A client that sends and fetches at once may have twice as many calls under way.

**Test.** `TestTU2_` in `internal/client/remote`.
