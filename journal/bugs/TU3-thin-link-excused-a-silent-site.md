# TU3: A thin link excused a silent site for three minutes

Fixed in part in 0.9.0. Nothing that was saved was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** A backup with `--park` ran at 2 Mbit/s, and its site was paused. It parked at the other after about 290 s, against 115 s before the fix of LI2. It was never released.

**Cause.** `Route.Do` began its patience afresh for as long as the path was remembered as slow, which is three minutes after the last byte.

**Fix.** The link explains a failure only until all of the route's nodes have been silent for four times the path's slack, or 15 s if that is longer. The usual patience begins then.

**Cost.** A slow client bears a shorter outage than it did, though no shorter than a quick one does.

**What is left.** That helps only while the slack stays small. The tester's case passed in one run of seven, in 108 s, with a slack of 1.97 s. In five traced runs it began just over 2 s, and rose to its cap of a minute during the silence itself, so the link explained all of it as before. The likely cause is `noteStall`, which takes a silence for a stall once the slack is over `stallingSlack`. The fix to try is to go by the slack as it was when the nodes were last heard.

**Test.** `TestTU3_` and `TestKnownBug_TU3_` in `internal/client/remote`.
