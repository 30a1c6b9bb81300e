# L49: Closing a case wiped nothing, so the chunks of its expired backups stayed on the disks

Fixed. After a closing each site wipes all its dead chunks, as the manual says.

**Who found it.** A tester of the core.

**How it showed.** The only backup with a case's file expired, and the case closed. Three compaction deadlines later no byte had left the disks. No key opened them, but they could confirm a guess.

**Cause.** Chunks that only expired backups reached wait for a rewrite or for `gc`. A closing only released leftovers.
A node that was down during `gc --wait` kept such chunks too.

**Fix.** Each cleanup interval, the leader of each site's cell 0 compares the closed cases with those for which it has logged a wipe. If they differ it runs two cycles and a thorough compaction, and then logs that (`cleanup/closings.go`).
So a crash only delays it, and cases that an earlier release closed are covered. A compaction that misses a node logs that no dead slot may wait any longer.

**What was rejected.** Wiping before the case closes. Any open upload or stalled cell would then hold up the closing.

**Tests.** `TestClosingACaseWipesTheChunksOfItsExpiredBackups`, also with a power failure, and `TestANodeThatMissedACompactionWipesItsExpiredBytesLater`. Each fails without its part of the fix.

**Cost.** The work of a `gc` after each closing, or batch of closings. A field in cleanup's record and one in the pack directory's command, which earlier logs do not have.
