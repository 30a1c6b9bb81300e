# X1: A site that goes back together with its marks restores erased backups

Open. No fix is possible for a client that has itself seen neither the erasure nor a later commit.

**Who found it.** The review of 0.4.0.

**How it shows.** All of a site's machines return to images from before an erasure, state folders included, while no node of the twin cell is in anybody's reach. The erased backup restores.

**Why there is no fix.** Take two runs that are alike until east's disks are in some state S.

| | First run | Second run |
| --- | --- | --- |
| Then | East loses power, and west is destroyed | Both sites erase a backup. West goes out of reach, and east's machines get S back |
| A new client asks east for the backup | It must restore: either site alone restores every byte | It must not: erased means gone |

East's disks, its messages and the client are the same in both, so it gives the same answer. Each way out adds something to one of these:

| Tried | Why it fails |
| --- | --- |
| The clock | The second run may take no longer than the first. To refuse after a long time off would fail just the site that has stood for weeks after a flood. |
| Keys that need the twin, or that expire | The first run could not restore. |
| Destroying the key | The image has the key too. That is why [its folders](../../docs/install.md#where-keys-are-kept) must not be copied. |
| Marks at the site's other cells | They go back with the site. |
| A counter in hardware | A virtual one is part of the image, and a real one is no part of these machines. |
| A third site, or a person's word at each start | The first run must restore with neither. |

**How narrow it is.** The argument needs all that could tell the runs apart to be absent, and each such thing is used:

| Witness | Effect |
| --- | --- |
| Marks that stayed on any node that answers | The site [serves nothing](D9-empty-twin-opens-old-site.md). |
| One node of the twin cell, in the site's reach or the client's, even without a leader | Exit 4. |
| The cache of the machine that erased or redacted the backup | Exit 5. It is not 4, since the backup may have been reinstated from another machine. |
| The cache of a machine that has [saved a backup since](N11-client-forgot-its-commit.md) | Exit 5 for all that it asks of that cell, until `accept-old`. |
| The twin, for images that hold memory too, so that nothing restarts | The cell [finds it ahead](D30-twin-ahead-of-running-cell.md), and starts again. A client that reaches both takes the twin's answers meanwhile. |

**Attacked.** The argument had left out what the client remembers, and the first script for this bug erased and restored on one machine. That case is now closed (`remote/witness.go`), at the cost of one small file in the cache for each erasure.

**Tests.** `TestKnownBug_X1_WholeMachinesGoBackWhileTheTwinIsDown` is expected to fail. `TestR16_AClientThatHasSeenAnErasureRestoresNothingOfItFromOldMachines` fails without the cache's note.
