# D42: After both sites went back, a returning map lifts a hold, and a returning case stays at one site

Open. Maps whose histories have parted are chosen between and not merged, and a running cell watches its twin only for backups.

**How it shows.** As in [D30](bug-D30-twin-ahead-of-running-cell.md), both sites go back to images of whole machines and serve, and then one gets its own disks again.

- A hold on a source is acknowledged meanwhile. West returns with a map of the same version, which had changed a quota. Neither site then lists the hold, and `erase` succeeds.
  `status` is healthy, and only `audit verify` fails. If east is the one that returns, the hold stands.
- If the returning map has a higher version, `erase` is refused, but only the site that kept running lists the hold. By reading, the next change to the holds lifts it there too.
- A case that only the returning disks have is still unknown at the running site three minutes later. It arrives if that site starts again, as it does for a backup that it lacks.

**Cause.** Of two maps of one version, `level` takes the second site's, and `outrankRival` ([P18](bug-P18-stray-map-passed-for-current.md)) raises its revisions above those that the cells go by.
That is right when the first site's map is a stray, but here both were acknowledged. With that call taken out, the erasure was refused in both of two runs, so the fix of P18 is what lets it through.
P18 needs only one site to lose its disks. `watchTwin` reads only the summaries of backups.

**Tests.** `TestKnownBug_D42_AReturningMapLiftsAnAcknowledgedHold` and `TestKnownBug_D42_ARunningSiteNeverLearnsOfAReturningCase` in `olddisks`.

**Left to try.** No fix has been tried. Have a map name the changes that it descends from. When a cell 0 meets one that does not descend from its own, make a successor with the holds and revocations of both, and say so in `status`.
Add a digest of the cases to what `watchTwin` compares.
