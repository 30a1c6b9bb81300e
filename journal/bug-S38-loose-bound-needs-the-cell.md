# S38: With small chunks, a source far under its quota still needs a cell that is down

Open. Two bounds were tried: one needs the cell, and the other is too low.

**Who found it.** A tester of the fix of [S36](bug-S36-bound-missed-tree-nodes.md), which caused it.

**How it shows.** As [S35](bug-S35-quota-needed-every-cell.md), with chunks of 4 KiB. Nothing is lost, and no answer is wrong.

**Cause.** Each chunk in another cell counts as 256 KiB, so the bound passes the quota, and the exact sizes must be read from that cell. At the default size that happens from about a quarter of the quota.

**Why the fixes stand.** Without them a source can pass its quota, which is a wrong answer. This needs a cell that is down at both sites.

**What to try.** Log the size of such a backup once it has been measured, so that no later commit needs the cell.

**Test.** `TestKnownBug_S38_SmallChunksInACellThatIsDownHoldUpASourceFarUnderItsQuota`.
