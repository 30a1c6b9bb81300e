# F195: A cut during a hold on a source made the second site refuse listings

Fixed, for a site that has not restarted. It needs a new client.

**Found by** a tester who recorded clients under faults (a model), with a script.

**How it showed.** The link failed just after east had logged `hold --source`. For the rest of the cut, `list --site west` said that west was behind.

**Cause.** The client took any later revision of the holds at the twin as proof, even one that had never been acknowledged.

**Fix.** For a cell that shows no other sign of being old, that counts only if the twin knows both sites to have had the change. A cell that restarts in such a cut still refuses, since it may be on old disks. Without `--site` the other answers.

**Cost.** None.

**Test.** `TestF195_AChangeToTheHoldsThatACutInterruptedStopsNoListing`.
