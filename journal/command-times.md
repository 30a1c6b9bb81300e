# Timing every command

Each command was run through the command line on a 16-node cluster, at two sizes: 2,000 and 20,000 small backups,
with a source of 30,000 or 300,000 files in folders of 100. The machine was shared, at loads of 70 to 100, so only
large differences count. [The figures](figures-0.3.0.md#other-commands) have the table. Nothing grew faster than its
input. Four things were slow for what they do.

| Work | Cause | Change | Before, s | After, s |
| --- | --- | --- | --- | --- |
| `find` in 20,800 backups | Opening a backup waits about 25 ms on group commits, and 16 were open at once | Up to 512 small ones at once, and still 16 large ones | 34.7 | 8.5 |
| `check --read-data` of one 2 GiB file | A backup was read 1 MiB at a time, on one core | 16 spare reads that any backup may use | 10.7 | 3.3 |
| `ls --depth 1` of 3,000 folders, empty cache | Each skipped folder was a seek, which ended the read-ahead | A near seek steps forward instead | 2.6, 3.5 | 0.9, 1.0 |
| Staging 300,000 files of one folder | See below | | 30 | 13 |

## A million files in one folder

That restore took 114 s. A plain loop makes files in one folder of this file system at 35 µs each, and the kernel
allows no second writer. The restore took 100 µs to stage one, and 40 more to rename it out of the staging.

The staging's excess was the folder's mutex: 32 workers took turns file by file, and each turn was a wake-up on
another core. A worker that had to wait now makes up to 32 files in its turn. One that did not makes one, so few files
are open at a time. That leaves 43 µs.

The whole restore of 300,000 files went from 33 s to 19 s.

The rename is paid only by entries of the backup's top folder, and stays. Staging them in small folders would make
their creation parallel, and might halve that case again. It was not built, since resuming, merging and the note of a
killed restore all rely on the staging's having the destination's shape.

## The last sync

Restoring 59,000 files took 1.1 s, and the one `syncfs` at the end nearly as long again. A sync now also starts after
every 4,096 files, unless one is running. In turns on the shared machine: 5.98, 4.29, 5.00 and 2.49 s without it, and
4.71, 4.15, 1.93 and 1.79 s with it.
