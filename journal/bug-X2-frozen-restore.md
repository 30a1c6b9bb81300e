# X2: A frozen restore finishes one write or rename after an erasure

Open. No process can check and act in one step; the argument has not been attacked yet.

**How it shows.** A restore is frozen between its check of the lease and one call. The erasure is acknowledged, and the call is made when the process runs again.

**Why no fix is known.** An erasure cannot wait for ever for a client that may be dead, and the kernel offers no write or rename that depends on a deadline.

**How narrow it is.** It is one call. A write never waits after its check, and renames are undone: see [L7](bug-L7-bytes-after-erasure.md).

**Test.** `TestKnownBug_X2_ARestoreIsFrozenAfterItsLastCheck`, expected to fail.
