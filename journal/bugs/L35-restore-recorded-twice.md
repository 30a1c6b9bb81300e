# L35: A restore was recorded twice just after a start

Fixed. The other site records a restore only if the first could not copy its entry, and a node that has just started tries to.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `TestTheTrailKeepsAChangeWhoseHomeIsDestroyedAtOnce` found 40 entries for 20 restores on a healthy cluster, in 16 of 160 runs. The fix of [X4](X4-trail-of-cut-off-site.md) had caused it.

**Cause.** A node whose first call to its twin came too early was out of touch for a second. It copied no entry meanwhile, and the client took the same mark that asks for a check with the other site as a request to record the restore there.

**Fix.** A reply has a mark of its own for an entry that was not copied. For its first four seconds a node tries the copy, unless it knows the twin to be down.

**Test.** The same, unchanged. It passed 160 of 160 runs.

**Cost.** If the link loses all packets, a restore in a node's first four seconds can wait 1.5 s longer. A restore in the second after a link has mended can still have two entries, of which one says that it is the client's word.
