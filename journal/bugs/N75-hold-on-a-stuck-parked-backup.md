# N75: A hold on a parked backup that cannot be committed could never be released

Fixed. Nothing was lost, and no answer was wrong.

**Who found it.** The simulation, with `-kind some+park -first 13002`.

**How it showed.** A parked backup got a hold at its one site, and was then damaged. `erase` exited 3 for the hold, and `release` exited 5 for ever, so `status` was never healthy again.
The same held for one that awaits an officer, unless it was admitted.

**Cause.** A one-site hold ended only when an ordinary one had taken its place, and only a committed backup can have that.

**Fix.** The release of such a hold is judged as any other: it needs a quorum at both sites, both sites' revocations and, where the rules ask for it, a second officer.
The home then ends its row in the entry that records the release, and has the twin end its own. If the link fails between the two, the twin keeps the hold, and refuses an erasure, until the sites next trade their holds.

**Not built.** The release could be an intent that the twin decides. A hold of the same name that was placed while a cut left that intent open would then have passed for the old one, and ended with it.

**Cost.** It was not measured.

**Tests.** `TestR26_AHoldIsReleasedFromABackupThatWaitsForAnOfficer` and `TestR24_ADamagedParkedBackupHasAWayOut`.
