# L34: The trail records a change to the map that never acted

Open. Disks that return bring back the entry of a change that [L30](bug-L30-lost-map-change-returns.md)'s fix has made void.

**How it shows.** East logs the release of a hold on a source as the link fails, runs on empty disks, and later gets its own again. The hold rightly stands at both sites.
But the trail now ends with its release, which is not marked as refused, and `audit verify` passes.

**Cause.** The change and its entry are one entry of the log. The map gives way to its rival, while a trail never drops an entry.

**Test.** `TestKnownBug_L34_TheTrailGainsAReleaseThatNeverActed` in `olddisks`.

**Left to try.** No fix has been tried. When `escrow.Finish` finds that a deposit's entries have come and its map is in conflict, have it record that the change did not act.
Such a deposit must then not lapse. [L33](bug-L33-lost-case-change-returns.md) needs the same mark.
