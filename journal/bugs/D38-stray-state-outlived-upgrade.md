# D38: A node that 0.4.0 had let back in with another history kept it after the upgrade

Fixed. Replicas compare a fingerprint of the state that they inherited, and one that differs from the majority copies theirs before it serves.

**Who found it.** A developer who tested upgrades.

**How it showed.** [D3](D3-abandoned-history.md) was brought about under 0.4.0, and 440 more backups were made. After the upgrade `status` was healthy,
and one node listed an erased backup and denied an acknowledged one.

**Cause.** Logs of 0.4.0 are compared by their last 1,024 entries. Ticks alone pass that many, so any such node's log would have fitted. The only remedy was a
step by hand, for which the operator had to know that it had happened.

**Fix.** `cell/inherited.go`. As it applies the first entry of this release, each replica notes in its charter a hash of the catalog's counters, the ends of the trails and the packs' totals.
A node is not caught up until it has compared that with the others'. If a majority of the voters share another, it starts again and copies their state.

**Tests.** `TestR16_AStateThatAnEarlierReleaseLeftAstrayIsReplaced`: one or three such nodes, started together, late, or killed in the first start. All nine fail without the fix. The case with real processes now agrees.

**Cost.** One more poll at each start of a node of an upgraded cell. If no majority agrees within 5 s the node goes on, and the next poll decides.

**Not tried.** A hash of the whole state. It would stall each cell for as long as reading it takes, and the counters include the sum of all ticks' lengths in nanoseconds.
