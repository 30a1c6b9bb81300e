# D69: An abandoned twin opens a site that has a lock's trail entry but not its record

Fixed. A twin is a witness only for the entries that it has itself, with their records.

**Who found it.** A tester of the fix of [D68](D68-trail-passed-the-marks.md).

**How it showed.** East starts on old data disks that lack one lock, with its marks. West dies after east has copied the trail and before it has the record, so east is rightly closed.
West returns on whole images of an abandoned history, whose trail is as long and has no lock. East opened and listed the backup as unlocked, and `erase` exited 0 within the lock.
One node of that west was enough for the listing (2 of 2 runs). With all of west it showed at 1 of 6 moments of the kill. East stayed closed if it had copied no trail, and while west was down.

**Cause.** East had noted that the entry was without its record. It ended that note once it had copied from a twin whose trail was long enough, and never asked whether that trail had the entry.
The bare entry in east's own trail then passed the marks by both number and name.

**Fix.** The twin gives the hash of its last backed entry, and east counts its own entries that far only if it has the same one there. [D70](D70-half-rebuilt-twin-opens-a-site.md) has the whole rule, its proof and its cost.

**Test.** `TestR16_AnAbandonedTwinOpensNoSiteThatHasOnlyTheTrail` in `marks` fails without the fix. It also has west's latest disks open east with no operator.
