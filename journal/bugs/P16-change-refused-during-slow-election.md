# P16: A change was refused for good while the twin held a slow election

Fixed. A request waits 10 seconds for a twin whose nodes answer, as its client would.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** The [history check](../history-check.md) once saw an erasure exit 5 with nothing wrong but a paused leader.

**Cause.** The home logged a final refusal when a probe failed 4 seconds after the request began. An election on busy disks takes longer.

**Fix.** `refuseOnceImpatient` keeps the 4 seconds only for a twin that is known to be down.

**Test.** `TestAChangeOutlastsASlowElectionAtTheTwin` in `twin` fails without the fix.

**Cost.** Exit 5 takes 10 seconds while the twin is catching up or has lost its quorum, or another change to the backup is stuck.
