# A36: `audit verify --since` reported tampering when only the link was cut

Fixed. A check of one site counts the entries that the other is not known to hold.

**Who found it.** A tester who checked a record of requests against the promises.

**How it showed.** With the link cut, `--site west audit verify --json` gave `uncopied: 0` for a restore that east had not copied. `--site east audit verify --since` that file then exited 1.

**Cause.** The count came from comparing both copies, so a check of one wrote "not known" as 0. The later check took the shorter copy for a rewrite.

**Fix.** A node says how many of its own trail's entries the twin has yet to confirm.

**Test.** `TestACheckOfOneSiteCountsWhatTheOtherLacks`.

**Cost.** One field in a reply. From one site the count can be too high, by the entries whose confirmation is on its way.
