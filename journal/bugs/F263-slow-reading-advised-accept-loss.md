# F263: A reading that timed out was called a possible loss

Fixed.

**Found by** a tester of the fixes to sites (a model), once, on a slow network.

**How it showed.** `site replace` exited 1, said that it could drop the last copies, and advised `--accept-loss`, which also skips every other guard. Nothing was lost.

**Cause.** Any error of the [reading before a replacement](V3-replacement-dropped-the-last-good-copy.md) counted as a finding.

**Fix.** If the reading breaks off, the other checks still run. If they find nothing, the command exits 5 and says to try again. `--accept-loss` still passes it, and the trail then says that the reading was unfinished.

**Cost.** None.

**Test.** `TestR8_AReadingThatTimesOutIsNotCalledALoss`.
