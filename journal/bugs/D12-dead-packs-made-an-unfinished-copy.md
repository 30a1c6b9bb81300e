# D12: A site that lost nothing called itself an unfinished copy

Fixed. A cell is unfinished only while a backup needs something that it has yet to copy.

**Who found it.** The review of 0.4.0.

## How it showed
East restarted, and noted that it lacked a pack which it had reclaimed and west had not. West was then destroyed. East restored every backup, yet
`site replace west` was refused for ever. If west came back with empty disks, each site waited for the other.

## Cause
The lack could end only by the twin's word, and nothing asked whether any backup reached the pack.

## Fix
Asked whether its twin can be made again from it, a cell with a lack asks the catalogs what they reach in it. If it keeps all of that, and no backup is
without its key, it says yes. `status` and `check` go by the same rule while the twin is away.

Ending the lack in the log was rejected. The twin may come back with a commit under way whose packs the site lacks, and only the lack makes that commit fetch them.

## Test
`TestR8_ASiteThatLacksOnlyDeadPacksCanBeGivenANewTwin` in `internal/node/tests`, which fails without the fix. Its second half shows that a live pack still counts.

## Cost
A scan of every catalog's refsets for each such question, and for a tenth of the time while a lack stands and the twin is away.

**Attacked.** Cells went back across erasures and cleanup, in turn. Each copy ended.
