# S33: With three pieces and a silent node at each site, the sites never pooled them

Fixed. A repair that the twin cannot answer still asks it for the pieces at hand.

**Who found it.** `TestTheSitesPoolTheirPiecesWithANodeDownAtEach`, which failed in 14 runs of 200.

**How it showed.** Neither site could read a pack for as long as one node stayed down at each, though the running nodes had enough pieces between them. Nothing was lost.

**Cause.** The sites pooled only a chunk of which the twin had said that it could not read it. A site with three pieces and a silent node does not say so, since that node may return.
The test began with two pieces at each site, and got there whenever both had repaired exactly one more.

**Fix.** When its read of the twin fails, `RecoverChunks` asks for the pieces that the twin's running nodes have. If those complete every chunk, the repair goes on. If not, it fails as before, and gives nothing up.

**What would not do.** At first the twin handed over the pieces of chunks that it could read, too. A read that it had shed under load would then have come back slot by slot. Two tests that stop the copying between sites caught it.

**Tests.** `TestTheSitesPoolTheirPiecesWhileEachAwaitsItsFourth` fails without the fix. `TestAPoolThatIsShortGivesNothingUpWhileANodeIsSilent` guards the other side.

**Cost.** `PiecesRequest` has a new field, `at_hand`. An older node ignores it, and answers as before.
