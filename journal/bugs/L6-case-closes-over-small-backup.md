# L6: A case closed over a small backup that was running

Fixed. A backup that a closing has turned away exits 5, and does not read its source again.

**Who found it.** The review of 0.4.0.

## How it showed

A backup of a snapshot was in its small try when the case closed. It was turned away, started again as a large one, and committed the chart under a lock.

## Cause

No log knows of a small try, so a closing cannot wait for it. Starting again was thought to be enough, since the file should be gone from the source.

## Fix

A closing first records its date in the case at both sites, and lets 2 seconds pass, in which most small backups end and are searched. A client that starts again after 2 seconds or more, and finds
another cut-off or another home, asks cell 0 whether a case on its source was being closed since it began. If so it gives up. This also covers a large backup between two tries.

The case's paths are gone by then, so the backup cannot be searched for them. A slow small try opens an upload, so that the closing waits: see [L36](L36-closing-fails-slow-backup.md).

## Tests

`TestASmallBackupThatOutlastsACaseFailsWhateverItsHomeForgets` and `TestASmallBackupThatReadBeforeACaseClosedIsNotMade`. They replace two that demanded success, with the same faults; no backup may hold the chart, as before.
`TestASmallBackupThatEndsSoonIsSearchedByAClosing` is new.

The 2 seconds made `TestClosingACaseEndsTheSparingInItsSources` fail, which showed another bug: releasing an interrupted backup's chunks did not count as a change, so a quiet site started no cycle for them. It does now.

## Cost

`case close` takes 2 seconds more. A small backup of a covered source that outlasts them and can open no upload fails, even if the case stays open. Clients up to 0.4.0 do not ask.

**Attacked.** By reading, each way for a backup to start again was followed against a closing: small then large, large twice, and at the other home. Nothing was found. A closing under fast clocks leaves its date ahead, which can only fail more backups that start again.
