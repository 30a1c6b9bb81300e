# N18: The report, the dashboard and `status` misled

Fixed. None of these lost data.

**Found by** testers of 0.5.0 (models).

| What was wrong | Now | Test |
| --- | --- | --- |
| A backup that ended after the window was left out of the time used, so the worst night looked shortest. | A backup that began by the window's end belongs to it, and is counted as `overran`. | `TestABackupThatOverrunsTheWindowCountsInTheTimeUsed` |
| A search of the held backups for a hold's name said "0, None". | It matches holds' names too, and an empty result says what was searched. | `TestThePagesSayWhatTheCommandsWould` |
| Under "Damaged backups", a row had the date and size of the latest, good one. The report did the same for an incomplete night that a whole backup had followed. | The row has the faulty backup. | The same, and `TestAnIncompleteNightIsNotShownByALaterWholeBackup` |
| [T43](T43-old-source-passes-for-new.md): an old source passed for new. | Each backup takes its source's first date from the one before. | `TestASourceWhoseOlderBackupsHaveExpiredIsNotNew` |
| [T40](T40-unstored-packs-count-as-duplicates.md): packs that were never stored counted as duplicates. | A node's report asks the pack directory about them. | `TestAPackThatWasNeverStoredAddsNoDuplicates` |
| `status` said "healthy" while whole packs were refused. | A node is full below 1.5 MiB of room, and not 1 MiB. | `TestStatusCallsACellFullBeforeItRefusesAWholePack` |

## T43

A row for each source, written at every expiry, was weighed again. It would leave the name of a source whose backups were all erased, and add writes to the log's busiest path.
The date rides in the record's `Timing` instead, which a commit already fills in from the backup before. It costs 8 bytes a backup, and goes when the last backup does. For a source of 0.5.0, the chain starts at its newest backup before the upgrade.

## T40

Its page feared that each report would wait for other cells. A node asks only while it indexes second copies, only about packs that it has not yet seen registered, and for one second at most. A cell that does not answer leaves its copies counted.

## The full cluster that was called healthy

A script fills 16 MiB disks with backups of 4 MiB, 100 KiB and 100 bytes, each until one is refused. Once in three runs, `status` said "writable" 10 seconds later.

That very outcome did not recur in 15 runs, 12 of which were ended early once small backups went on fitting. They and nine shorter trials showed how it can come about:

- Shards of 1 MiB fill such disks unevenly. The first refusal came with up to 21 MB of a site's 128 MB still free.
- A crowded node hands shards to emptier ones, and looks every 5 seconds ([S43](S43-outage-left-cell-full.md)). In four of six trials with 17 large backups, the cell was full, and writable 14 seconds later, with nothing erased.
- In one run, `status` said "writable" straight after the first refusal, 11 seconds in.
- The second size was refused as soon as 2 seconds after the first. So all three can be refused before a node looks, and there is room again when the script asks. Both answers are then true, and the script is wrong to assume that room cannot return.

The first guess was that cleanup had freed an aborted upload. No cycle ran in any of the runs.

Reading the code found a real fault beside it. `status` took 1 MiB for room, while a pack can have 6 MiB, and its shards 1.5 MiB. A cell with room between those two was "healthy", and refused every large backup. The new test fails on 0.5.0's limit.

**Not taken.** Having a refused write wait for shards to move. On real disks they start to move at four fifths full, long before a refusal, and a round can take minutes.
