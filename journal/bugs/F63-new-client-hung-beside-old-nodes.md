# F63: After a cell was added, a new client could not back up to nodes of 0.6.0

Fixed. No release had it.

**Found by** a tester of the fixes (a model).

**How it showed.** A source that the added cell would have taken hung for minutes, and a new one exited 5.

**Cause.** The fix of F301 sent two new fields at any format level, and a node refuses a request that it does not fully know. Why one of those refusals was repeated for so long was not traced.

**Fix.** The client sends them only at level 3.

**Cost.** A client whose map is from before `upgrade finish` chooses a cell as 0.6.0 does, until it has fetched the new map.

**Test.** `TestF63_OnlyNodesThatKnowTheQuestionAreAskedForRunningBackups` shows one field. The tester's script, with real nodes of 0.6.0, showed both.
