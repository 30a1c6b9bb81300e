# L47: A site on old images hides a hold on a source from a client that reaches a few nodes of the twin

Open. No fix has been tried yet.

**Who found it.** A tester of the fix of D55.

**How it shows.** West starts on images of whole machines from before `hold --source`, with the link cut. Two nodes of east run, and have the hold. `holds` says that no source is held, with exit 0.
Nothing can be erased meanwhile, and the answers are right once east has a leader.

**Cause.** The twin's higher revision of the holds counts only if that cell can give its own answer.

**What to try.** Exit 5 whenever a restarted cell has the lower revision. As it stands that would repeat [P19](bug-P19-straggler-stopped-listings.md): one surviving node with a hold that was never acknowledged
would stop all listings at the only site. The nodes must say whether their revision was ratified.

**Test.** `TestKnownBug_L47_OldImagesHideASourcesHoldFromAFewNodesOfTheTwin`.
