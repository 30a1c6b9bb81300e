# N8: Disks that returned with a legal hold destroyed the last copy

Fixed. [The last guard](D1-last-guard-for-locks.md) spares a hold as it does a lock.

**Found by** a tester of 0.5.0 under faults (a model).

**How it showed.** Both sites started from images older than a hold, and the backup expired. West got its own disks back, copied the tombstone and destroyed the key. `status` was healthy.

**Cause.** Old disks could not tell a hold that was lost from one that was released, so the guard left holds out.

**Fix.** A record keeps the digests of its released holds, and its tombstone inherits them. A site holds a removal back if it has a hold that the tombstone does not name.

Holds on sources are in the map, which a cell merges before it copies records. So a released one is gone by then. A hold that was placed after a lawful removal must not count, though. The cell marks those that reach it while it is catching up, and the guard passes over them until it has caught up.

**Weighed.**

- *Compare the date of the hold with that of the removal.* Every expiry's tombstone would grow by 8 bytes, and wrong clocks would decide. A lawful removal just after a hold was dated, but before the hold reached its cell, would be held back.
- *Look for the release in the audit trail.* The state machine would scan the trail for each tombstone.
- *Compare the records' histories.* A tombstone drops its history once the key is destroyed.

**Tests.** `catalog/guard_test.go` and `heldback/guard_test.go`, for both kinds of hold, and for lawful removals that must go through.

**Cost.** 8 bytes for each released hold, 256 at most, and nothing for other backups. Releases up to 0.5.0 recorded none. So disks from before such a release hold a later lawful removal back. That errs on the safe side: reinstate, release and erase again.

**Simulation.** The risk of this rule is a lawful removal that old disks hold back. With N6 to N10 in place (668b90d9), 300 new seeds of all the wider kinds passed (`-kind all -first 3500000 -seeds 300`).
