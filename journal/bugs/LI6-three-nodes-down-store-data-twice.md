# LI6: With three of twelve nodes down, unchanged data is stored again

Open. 0.7.0 has it. Only space is lost, for as long as those backups are kept.

**Found by** a tester, a model, on real processes.

**How it showed.** In cells of twelve, three nodes of one site were down for a few seconds. The backup of an unchanged folder of 48 MB sent 24 to 36 MB again, and both sites still held the copies after `gc`. With two nodes down it sent nothing. Under mixed faults, up to 9% of chunks were kept twice: see also [S16](S16-chunks-stored-twice.md).

**Cause, from the design.** A site that cannot read an inherited pack has the backup send its chunks again, to both sites. A wide pack lies on ten of the twelve nodes, so any three make 55% of them unreadable. Nothing joins the copies afterwards.

**The fix that is left to try.** Give the site the pack from its twin, or have the backup wait.

**Test.** `TestKnownBug_LI6_UnchangedDataIsStoredAgainWhileThreeOfTwelveNodesAreDown` in `internal/node/tests/limits`. It backs up just after the nodes stop. When it first waited 15 s, nothing was sent again, and that was not traced.
