# D26: A redaction could be confirmed while the twin had lost the copy's key

Fixed. A redaction's intent takes over the round of its copy's upload, as a commit's does.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** In the [wider simulation](../wider-simulation.md), a twin on old disks listed a redacted copy whose key it could not read, under an intent that was not marked as suspect.
The home happened to wait there, since the twin was also copying packs.

**Cause.** A comparison moves every open upload into a new round, and a commit of a later round is confirmed only once both sites have its key. A redaction stores the copy's key
under that upload, but its intent is the original's, and began at round 0. With nothing else to copy at the twin, it was confirmed with the key at one site, until repair rewrote it.

**Fix.** In `intendUnder`, and only for an intent with a ticket, so that older logs replay as they did.

**Test.** `TestR16_ARedactedCopyThatOutlivesARestartIsConfirmedOnlyAfterAFetch` fails without the fix.

**Cost.** One more call to each site, for a redaction that was under way at a comparison.
