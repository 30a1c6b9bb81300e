# KE5: `check` and `gc --wait` passed over a node in silence

Fixed. The code that skips a node names it in its reply.

**Who found it.** A tester (a model), on 0.8.0.

**How it showed.** A node froze for 2 s in the middle of `check --read-data`. The check exited 0 with no `nodes_left_out`, and seven rotten shards were never read. `gc --wait` did the like with an erased backup's bytes.

**Cause.** The command looked at `status` before and after its work, and named the nodes that were down then. The nodes knew whom they had skipped, and told nobody.

**Fix.** A fetch notes each node that gave no answer. A check's reply names those, the nodes that did not read their key slots, and those that are down at any of its batches. A compaction names each node that did not finish. The look at `status` stays only below level 5.

**Tests.** `TestKE5_ACheckNamesANodeWhoseShardsItDidNotRead` and `TestKE5_CleanupAndCheckNameANodeThatIsDown`.

**Cost.** Four fields in replies. A node of 0.8.0 names nobody: see [TN1](TN1-no-node-named-beside-0.8.0.md). `check --site` no longer names nodes of the other site.

**The tester's script** could not tell in two later runs, and that hides no bug. It gives that verdict only after the check has named the frozen node, if the check has also ended within 3 s, as it does on many cores. On three cores the check took 3.9 s, named the node, and the script passed.
