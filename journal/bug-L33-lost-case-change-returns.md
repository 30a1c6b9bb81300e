# L33: A change to a case that was lost with its disks acts when they return

Open. It is [L30](bug-L30-lost-map-change-returns.md) for cases, which have no version to use up.

**How it shows.** East logs a change as the link fails, and the client exits 6. East runs on empty disks, and later gets its own again.

- The lost change was an opening. Meanwhile the reference is opened again with other paths, and that is acknowledged. East then has the lost case and west the acknowledged one, and `status` is healthy.
  `case close` succeeds while a backup still holds the acknowledged paths.
- The lost change was a closing. Meanwhile a new backup holds the paths, and `case close` is refused. The case is then closed at both sites, and its paths are forgotten.

**Cause.** In `cases.Apply` the first opening that a site has stays, and a closed case stays closed. Returning disks also forward what their outbox has.

**Tests.** `TestKnownBug_L33_ALostOpeningReturnsInPlaceOfAnAcknowledgedCase` and `TestKnownBug_L33_ALostClosingReturnsAndEndsACaseThatHasFilesAgain` in `olddisks`.

**Left to try.** No fix has been tried. The second site has a [deposit](bug-L13-interrupted-changes.md) of the change. Have a first site that lacks it mark that deposit as void, for good, before it serves.
The second site then refuses that change, and returning disks take its case in place of their own.
