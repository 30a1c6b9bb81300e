# D60: A node that had stopped for good started again

Fixed. A node does not end while it is storing a map.

**Who found it.** CI, in `TestNodesAndCellsComeAndGoUnderLoad`, which had passed in every other run.

**How it showed.** A removed node logged that it would never serve again, and stopped. `dev start` then started it, with the map from before its removal. The others shut it out, and it stopped again once it had asked them.

**Cause.** A new map is put in force before it is written, so that a full disk cannot hold it up. The node may hear of it in the reply to a call that nothing waits for, such as the renewal of its lease. It then stopped while that goroutine was still syncing the file.

**Fix.** `settings.Service.Close` waits for the map that is being taken, and every life of a node ends with it. The tests on real processes now also look for crashes in the logs of retired nodes.

**Test.** `TestR8_ANodeThatAMapStopsFindsThatMapAtItsNextStart`. On real processes under load, with each sync of the map's file delayed by 1.5 s, 2 of 60 removed nodes started again without the fix, and none of 60 with it. One of the two had left the new map half written beside the old. CI kept no log of the node, so that its failure had this cause is inferred.

**With no room for the map.** A tester of this fix filled the one disk of a development node, which has no ballast (D64). The node could not store the map, started again, served nothing, and stopped once it had asked the others. That breaks no promise: it is they who shut it out, as they do a node that was off when it was replaced.

**Cost.** A stop can wait for two syncs.

**Failed attempts.** With ordinary syncs it did not show in 24 removals. A test on whole nodes in simulated time could not make the renewal hear first: a node that is cut off has no leader, and refuses the calls that would renew its lease.
