# A report that skips old backups

## The problem

`report` read every listing, and asked both sites about every lock: 34 CPU seconds for a million backups, on 32 cores. A hospital that keeps every night for seven years has 128 million,
and its dashboard makes a report every 15 minutes.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A checkpoint of the report's fold | Retention removes an old backup of nearly every source each day, so it would be out of date by morning. It would also keep erased sources' names on the operator's machine. |
| Sums for each source in the catalog | Exact and cheap to read, but one more row to write for each backup on every replica, and applying bounds the night. |
| The nodes scan their records, and list only those that matter | About 4 µs a record in place of 30, but it still follows the store. |
| **That, with a summary for each block of records** | Chosen. The catalog's [sums](sums.md) already say which blocks have changed. |

## The decision

The verdicts are untouched. They look back 65 days for a job that is running, and need only this of older backups: a line's first and last two, and those with the earliest and latest dates.
So a node lists those, and any that is held, damaged, in doubt or near the end of its lock, and counts the rest. It lists all of a source that is held as a whole, or in which two lines take turns under one name.

A summary covers 50 days of IDs and lives in a node's memory. It counts while the block has the same digest, and while the dates that are asked for lie between the nearest ones at which some record would be judged otherwise.

The first plan put each line's counts on its first or last listing, in the usual order. If that backup expired between two pages, its counts would come twice or never. So old backups come source by source, and no page ends inside one.

`TestAReportThatSkipsOldBackupsSaysWhatOneOfAllWould` plays 40 weeks, and compares whole reports made in both ways.

## What it gains

60,000 locked backups from 300 sources, on 16 nodes and three busy cores. The clocks were then put 100 days ahead, so that all were old.

| | The nodes' CPU seconds for a report |
| --- | --- |
| All are recent, which costs what every report did | 1.7 and 1.9 |
| All are old, on a node that has no summary yet | 0.27 |
| After 30 more reports | 0.08, 0.09 and 0.06 |

The first measurement stayed at 0.3 to 0.5. The sums counted every tombstone as a backup that awaited its identity, and no summary is trusted while one does. That count also had each new leader search all sources for such backups.

## What bounds it

- The last 66 days are read in full: 3.4 million listings at the hospital, or about 100 CPU seconds over its 53 cells.
- The digests do not cover a mark of damage or a backup's identity. While a cell has either, each report scans its records.
- A node that is asked for the first time scans all its records. One whose summaries would pass 128 MiB lists everything.
- While the sites are cut apart, the report still reads both in full, to find the holds that only one has.
- Two figures can differ from a full reading. A lock that ended at one site over 66 days ago counts as over without asking the other. And of each line's old locks, only the one with the latest date counts for `last_ends`.
