# TU3: A thin link excused a silent site for three minutes

Fixed in 0.9.0. Nothing that was saved was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** A backup with `--park` ran at 2 Mbit/s, and its site was paused. It parked at the other after about 290 s, against 115 s before the fix of LI2. It was never released.

**Cause.** `Route.Do` began its patience afresh for as long as the path was remembered as slow, which is three minutes after the last byte.

**Fix.** The link explains a failure only until all of the route's nodes have been silent for four times the path's slack, or 15 s if that is longer. The usual patience begins then.

**Cost.** A slow client bears a shorter outage than it did, though no shorter than a quick one does.

**Test.** `TestTU3_` in `internal/client/remote`.
