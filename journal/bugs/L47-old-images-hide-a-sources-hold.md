# L47: A site on old images hides a hold on a source from a client that reaches a few nodes of the twin

Fixed. Nodes name the last change to the holds on sources that both sites have had, and a restarted site that lacks it does not answer.

**Who found it.** A tester of the fix of D55.

**How it showed.** West starts on images of whole machines from before `hold --source`, with the link cut. Two nodes of east run, and have the hold. `holds` says that no source is held, with exit 0.
Nothing can be erased meanwhile, and the answers are right once east has a leader.

**Cause.** The twin's higher revision of the holds counted only if that cell could give its own answer.

**Fix.** That change is one more protection, named by its step in the map's lineage. It counts only once a later step follows it, which none does before both sites have logged it.
So a node that alone has a hold which was never acknowledged stops no listing, as it would have in the manner of [P19](P19-straggler-stopped-listings.md).
`policy list` and `quota list` were as old, and check the map's other edits in the same way.

**Tests.** `TestR16_AFewNodesOfTheTwinShowOldImagesToLackAChangeToTheMap` fails without the fix. `TestR16_AHoldThatOnlyAStragglerEverHadStopsNoListing` guards the other side.

**Cost.** One more field in the nodes' answer. `policy list` and `quota list` at a site that has restarted alone ask the twin's nodes, which takes a second or more if they are silent.

**Not covered.** A map names only its last change to the holds. If the twin's nodes have one in doubt, they tell of no earlier one.
