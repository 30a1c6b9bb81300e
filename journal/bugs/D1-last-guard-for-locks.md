# D1, its kind: Nothing stood behind the protocol when it removed a locked backup

Fixed. A site whose own record has a later lock in force keeps the key and the data, raises an alarm, and `reinstate` gives the backup back.

**Who found it.** The review of 0.4.0.

**How it showed.** Once one site had a tombstone, for whatever reason, the other adopted it at its next start and destroyed the last copy.
That needs no bug at all: both sites go back to images from before a lock, the backup is erased, and one site's own disks return.

**Cause.** A tombstone outranked every record, and did not say what it had been judged against.

**Fix.** `catalog/guard.go`. The guard is in `remove`, through which every removal passes. A tombstone keeps the lock's date. A site holds the removal back if
its own date is later than that, than the erasure's date, and than both sites' calendars. The last three let the lawful removals of 0.4.0 through, which name no lock.
Countdowns play no part. The site files the tombstone all the same, so that everything that serves data already treats the backup as gone,
and keeps the record inside it. Only `SecretOpen` and the roots know the difference.

`reinstate` is the only way out. A command that destroyed the backup would be a way round the lock. A reinstated removal still counts as one, or the high-water marks would close the site.

**Tests.** `catalog/guard_test.go`, and `TestR13_ALockedBackupSurvivesAnErasureInAnotherHistory` in `node`.

**Cost.** A locked backup's tombstone grows by 8 bytes, and the limit in `TestWhatAnEndedBackupLeavesBehindIsSmallAndKnown` with it, from 25 to 33.
At first a key that was held back was not repaired ([N9](N9-held-back-called-safe.md)), and holds had no such guard ([N8](N8-hold-lost-when-histories-meet.md)).

**Attacked.** A reinstated backup lacked what cleanup had taken ([D31](D31-returned-backup-lacks-chunks.md)). If the site with the lock kept running while the other returned with the tombstone, no alarm was raised until its restart ([D30](D30-twin-ahead-of-running-cell.md)).
