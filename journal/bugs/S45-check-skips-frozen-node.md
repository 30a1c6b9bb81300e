# S45: `check --read-data` skips the key shards of a frozen node

Fixed. A node that the check did not hear is asked to read its slots as soon as it is back.

**Who found it.** A tester of the fix of [S44](S44-check-misses-shard-on-lagging-node.md).

**How it showed.** A holder's slots were zeroed, and it was frozen during the check. 15 s after it woke, `status` was healthy with five shards of six.

**Cause.** `ScrubCell` skipped nodes that were not alive, and dropped errors. A node that restarts reads its slots, but one that only wakes did not until its hourly scrub.

**Fix.** The node that ran the check remembers whom it did not hear, and looks each second whether they are back.

**Limits.** The check still does not name such a node, and `status` may be healthy for the second or so until it is asked.
The list is in memory: if the node that ran the check restarts first, the hourly scrub finds the loss.

**Test.** `TestR14_ACheckOfTheDataReachesTheKeyShardsOfAFrozenNodeWhenItWakes` fails 4 of 4 runs without the fix, and passes 20 of 20 with it.

**Cost.** A node that missed a check reads its slots once more.
