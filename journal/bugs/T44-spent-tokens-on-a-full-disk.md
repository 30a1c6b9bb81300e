# T44: A token that was spent on full state disks could enrol twice

Fixed. `status` reports a copy of spent tokens or recovery credentials that had no room, and the node writes it once there is.

**Who found it.** A tester of the fix of [T39](T39-state-disk-fills-later.md).

**How it showed.** A token was spent while the nodes' state disk was full, and `status` said "Healthy". The disk got room again. Both sites then went back to older data disks, and the token enrolled a second key.

**Cause.** These two copies lie beside a mark of their own, which `status` did not ask. A copy that had failed was written again only at its next change.

**Fix.** `status` asks both marks. A failed copy is tried again every second.

**Limits.** A token is still forgotten if both sites go back before any of their state disks has had room for it. The copy of rehearsals is still written only at its next change.

**Test.** `TestR16_ATokenThatIsSpentOnFullStateDisksIsReportedAndKept` (removed), which fails on both counts without the fix. The retry of the recovery credentials' copy has no test of its own.

**Cost.** None while the folder has room.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N14](N14-credentials-end-with-a-life.md) cover this now.
