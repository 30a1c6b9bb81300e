# D69: An abandoned twin opens a site that has a lock's trail entry but not its record

Open. After a copy that broke off, a twin on images of an abandoned history can open a site that lacks a lock, and the backup can then be erased.

**Who found it.** A tester of the fix of [D68](bug-D68-trail-passed-the-marks.md).

**How it shows.** East starts on old data disks that lack one lock, with its marks. West dies after east has copied the trail and before it has the record, so east is rightly closed.
West returns on whole images of an abandoned history, whose trail is as long and has no lock. East opens and lists the backup as unlocked, and `erase` exits 0 within the lock.
One node of that west is enough for the listing (2 of 2 runs). With all of west it showed at 1 of 6 moments of the kill. East stays closed if it had copied no trail, and while west is down.

**Cause.** This is from reading the code. `noteBacked` in `rebuild/unbacked.go` ends D68's note if the twin's trail is long enough and the twin has no note of its own. It never asks whether that trail has the marked entry.
The bare entry in east's own trail then passes the marks by both number and name. A whole west keeps east closed only if it logs its own note first, which is a race. Nodes without a leader never log one.

**What was tried.** No fix has been tried yet.

**What is left to try.** End the note only if the twin's trail has the named entry, or if its hash at that number equals the one that was copied. [D70](bug-D70-half-rebuilt-twin-opens-a-site.md) needs more, since that twin has the entry.

**Test.** `TestKnownBug_D69_AnAbandonedTwinOpensASiteThatHasOnlyTheTrail` in `internal/node/tests/olddisks` shows the listing, with one node of west.
