# F383: In a cut, a working site with one rotten pack could be replaced

Fixed, in the client. It was a gap in the fix of [F24](F24-working-site-replaced-in-a-cut.md).

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** During a cut, a restore at east met rot. `site replace east` then exited 0, with no `--accept-loss`, though east had all its nodes and a leader. That left one copy for the whole refill.

**Cause.** `ConfirmLost` called a cell working only if no pack lacked over two shards. One rotten pack, or any data that both sites had lost, switched the guard off.

**Fix.** A cell with a leader works unless it is still copying, which is the survivor's rule too.

**Cost.** A report does not tell an unfinished copy that also lacks some shards from a cell with a wholly rotten pack. Such a copy must now be stopped before it is replaced.

**Test.** `TestF383_ARottenPackDoesNotMakeASiteBehindACutLost`.
