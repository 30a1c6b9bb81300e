# TN1: Beside a node of 0.8.0, `check` and `gc --wait` named no node that was down

Fixed, in the client.

**Found by** a tester (a model), on real programs, in the fix of [KE5](KE5-check-and-gc-skip-a-node.md).

**How it showed.** In a cluster that was not yet wholly upgraded, both commands exited 0 with `nodes_left_out: []`, while a dead node kept 5 MB of an erased backup. The client of 0.8.0 named that node.

**Cause.** The new client went only by a field in the replies, which nodes of 0.8.0 do not send.

**Fix.** Below format level 5, `Check` and `CleanUp` also name the nodes that `status` shows as down before or after their work, as 0.8.0 did.

**Test.** `TestTN1_BelowLevel5CleanupAndCheckNameWhatStatusShowsAsDown`.

**Cost.** Two quick calls of `status` for each command below level 5. A node of 0.8.0 still cannot name one that was silent only in between.
