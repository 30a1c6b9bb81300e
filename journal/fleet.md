# A fleet of small commands

## The problem

128 small sources are backed up, and later restored, each by a process of its own, 64 at once. The aim is five times
the speed of the fastest peer that keeps two copies. 0.2.0 reached 4.75 times for the first backup, and 3.6 for the restore.

We guessed that the waits which gather the nightly window's batches, of up to 50 ms, held these few backups up, and that
the restore waited for its twelve syncs. Both guesses were wrong.

## Attempts

Milliseconds, as the median and range of runs in turn, on 32 cores that did nothing else. CPU is seconds of clients + nodes.
Starting 128 processes that do nothing, the same way, took 212 ms on the first machine and 162 on the second.

| First machine, five runs | First backup | CPU | Restore | CPU |
| --- | --- | --- | --- | --- |
| 0.2.0 | 507 (459 to 678) | 3.9 + 4.7 | 367 (337 to 386) | 4.5 + 1.8 |
| The ticket and other cache values are not written again (kept) | 507 (479 to 513) | 3.8 + 4.6 | 367 (336 to 413) | 4.3 + 1.9 |
| And one of these: | | | | |
| No waits between batches | 483 (450 to 509) | 3.7 + 4.8 | 372 (339 to 451) | 4.3 + 2.0 |
| Waits no longer than the last batch took | 478 (448 to 539) | 3.8 + 4.7 | 420 (365 to 429) | 4.3 + 2.1 |
| No refs ahead in a first backup, so that a lost race repeats nothing | 574 (513 to 597) | 3.8 + 4.9 | | |
| A lost race is repeated inside the same upload | 466 (452 to 498) | 3.7 + 4.4 | | |
| All begin at one front | 419 (367 to 438) | 3.7 + 3.0 | | |
| Files are started to the disk, then synced by one thread (kept) | | | 365 (342 to 423) | 3.8 + 2.0 |
| One sync of the whole file system | | | 364 (323 to 404) | 3.7 + 1.9 |
| No sync of files at all, and the shorter waits, as a bound | | | 358 (320 to 371) | 3.5 + 2.1 |
| Two threads in each client | 506 (469 to 526) | 3.4 + 4.6 | 353 (344 to 421) | 3.9 + 1.9 |
| A program with no server code in it | 449 (429 to 498) | 2.6 + 4.5 | 298 (294 to 460) | 3.0 + 1.7 |

| Second machine, seven runs | First backup | CPU | Restore | CPU |
| --- | --- | --- | --- | --- |
| 0.2.0 | 445 (431 to 504) | 3.5 + 4.3 | 311 (300 to 342) | 3.8 + 1.7 |
| All that was kept, with the nodes' other changes of that time | 390 (338 to 402) | 3.3 + 2.9 | 321 (301 to 334) | 3.3 + 1.8 |
| And two threads in each client | 364 (336 to 384) | 3.0 + 2.6 | 329 (299 to 352) | 3.0 + 1.9 |
| And no server code | 342 (328 to 369) | 2.2 + 2.6 | 294 (266 to 301) | 2.4 + 1.7 |

## What was chosen

**Fronts are remembered by cell, not by source.** A new source used to begin at any node, so a first backup shared no
batch and no sync with its neighbours. Sending every newcomer to one front would swamp it on a first night. Now a source
uses the last count that its cache heard, which is written as soon as a Begin is answered. That helps only sources that
share a cache, as these do; a new machine still begins anywhere.

The restore's syncs were regrouped for an eighth of its CPU time. Its wall time did not move.

Keeping the ticket at first made the night's benchmark shake hands in full on every other night, since its caches hold only
what was put lately. The old ticket is now put back, and it is the cache folder that skips the write.

Repeating a lost race inside the upload would be a second way to retry beside the one that must stay for commits in doubt,
and behind one front it gained nothing (424 ms, with the shorter waits). Two threads gained on one machine only, and would have to be
undone for a large job.

## The result

The first backup meets its aim, and the restore does not: [the figures](figures-0.3.0.md#against-other-tools) have both. On a third quiet
machine, four runs in turn with 0.2.0 gave 370 to 430 ms against 490 to 520 for the first backup, and 330 to 410 against 350 to 420 for the restore.

The figures' restore, 0.53 s on a faster machine, is unexplained, and 0.2.0 was not timed beside it. One suspect: ext4 without a journal steps over
recently deleted inodes whenever it makes a file. In earlier runs there that followed deletions, the clients' CPU time rose from 2 s to as much as 7.

## The limit that remains

Half of the restore's time is the starting of processes, which no change of ours touches. Most of the rest is the clients' CPU
time, and little of that is the restore itself:

| A restore's process, into memory | Share of its CPU time |
| --- | --- |
| Packages' initialisation: Prometheus, Pebble, Protobuf and others | 34% |
| Reading the config; half is Ed25519's table, needed to check that the key fits the certificate | 15% |
| The runtime's start | 12% |
| The handshake | 5% |
| Fetching and writing the files | 12% |

Go initialises every package that is linked, so only a second program avoids the first row. That is worth 10 to 20%, and was
not taken: Lockvault is one binary. Faulting the heap or the program in ahead, and huge pages for the heap, left a process at 14 to 16 ms of
CPU time against 14.7.
