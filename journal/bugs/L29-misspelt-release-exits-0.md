# L29: The release of a hold that never stood could exit 0

Fixed. A release that finds no hold on the source exits 4, or 5 while a cell is out of reach.

**Who found it.** A developer who ran the simulation and the history check.

**How it showed.** In the [wider simulation](../wider-simulation.md) (`short` 188043), `release --source` exited 0 for a hold that had never been placed, and the trail had no entry.
So a misspelt name could pass for a release, while the real hold stayed.

**Cause.** The fix of [P14](P14-repeated-release-ends-early.md) took such a request for the repeat of an unfinished release if any cell was silent. It succeeded if that cell then answered.

**Fix.** It changes nothing and says so. The cell takes the map up by itself.

**Test.** `TestR20_AMisspeltReleaseNeverSucceedsThoughACellComesBackMeanwhile` fails without it. P14's test now demands exit 5 of the repeat, where it demanded 6; it still forbids 0 and 4.

**Cost.** None.
