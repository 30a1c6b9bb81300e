# F27: `audit verify --since` took an export of the trail, and checked nothing

Fixed. A file with any other field is refused.

**Found by** a tester of the operator's tools (a model).

**How it showed.** Given the output of `audit list --json`, the check said that the trail was whole, although both sites had lost an erasure that the file showed.

**Cause.** An entry has a site and a cell, so each read as a trail with no entries, which every trail continues.

**Cost.** None.

**Test.** `TestF27_AnExportOfTheTrailIsNotTakenForAnEarlierCheck`.
