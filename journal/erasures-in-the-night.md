# Erasures in the night, and what the night waits for

## The problem

In [the night with cleanup](night-with-cleanup.md), each erasure took 390 ms with 20 ms between the sites, and cleanup cannot begin before the last.
In `bench night`, the cores were a third idle for no known reason. The aim for that window is 0.6 of 0.8.0's. **It is missed, and erasures are not why.**

## One erasure

A trial build logged every call, barrier and entry, and `strace` counted the syncs. The cluster had 16 nodes and was otherwise idle.

| One erasure, or one wave | Before | Now |
| --- | --- | --- |
| Crossings in a row | 5: the map, the twin's clocks, the decision, the key, and the signature beside the audit entry | 3 |
| Entries of the two logs | 7, each synced by 8 nodes | The same, but 2 are no longer in the line |
| Barriers | 7, and one for each erasure's ticket | 7, and one ticket's barrier serves for 250 ms |
| Syncs for the key | 12 of slots, 16 of marks, and 32 to replace the file that names erasures | 12, 16 and 16 |
| The client's syncs | 2, for its receipt | The same |
| Calls between nodes | About 250 with the nodes' upkeep, of which 200 are the logs' | One fewer |

An officer who needs [a second person](approvals.md) adds a call to the first site's cell 0, which may be a further crossing. The workloads' credential acts alone, and that call was left as it is.

- **The questions before the intent go together** (`twin/ahead.go`). Each answer need only be newer than the request. The twin's also brings what it has taken alone (R26), so an erasure that has since waited over 250 ms for something else asks again.
- **The twin signs as it destroys the key,** from level 5, and the audit entry crosses meanwhile. It still signs only what its own log says that it has done.
- **The names of erasures are overwritten in place,** from level 5. Replacing a file takes two commits of the file system's journal, for which every other sync on the disk waits. The list is larger than a sector, so two files take turns.
- **A wave follows the one ahead when that is halfway.** Clients in a closed loop used to form two waves that waited for each other, so each erasure took two waves' time.

These are 160 commands, 51 at once, with nothing else going on, on 32 cores of an AMD EPYC. The builds ran in turn, three times, with two rounds each.

| | Before | All but the overlap of waves | All |
| --- | --- | --- | --- |
| A lone command, ms | 158 to 165 | 109 to 114 | 112 to 116 |
| The 160, s | 1.23 to 1.27 | 0.82 to 1.00 | **0.70 to 0.79** |
| The median command, ms | 299 to 314 | 205 to 239 | 173 to 211 |
| The nodes' CPU for each, ms | 15.1 to 15.9 | 12.8 to 14.9 | 14.2 to 15.0 |

The first three changes were not timed apart. **The overlap spends most of the CPU that they save,** since there are more waves. It was kept because the window is the main job.
On four busy cores, where the clients trickle in, it made 25 waves at each site in place of 10, and an erasure cost the nodes 18 ms against 15.

In the night of real trees, with 32 machines on four busy cores and without its restores, the erasures ended after 1.47 and 1.49 s against 1.69 and 1.80, and the backups after 1.83 against 1.63 and 1.70.
So where the cores are full, erasures only take their turn sooner: the windows were 3.08 and 3.36 s against 3.34 and 3.28. That night was not run on 32 cores.

**What is left.** A lone command's 112 ms are 60 of crossings, about 20 of the client's start and end, and five rounds of the logs. Its CPU is nearly all the fixed cost of a wave.
Joining the audit entry's two commands to their neighbours would save 2 of the 7 entries, or by the counts about 2 ms an erasure. That was not built. The receipt's syncs stay, since the command says that it is saved.

## What `bench night` waits for

My first guess was the erasures, and my second the disk. These are single runs of night 2 of b5ac613b on those 32 cores.

| | Window, s | CPU of nodes and generator, s | Cores busy |
| --- | --- | --- | --- |
| As it is | 9.41, 8.52, 8.59 | 136 + 70, 124 + 64, 122 + 63 | 68%, 69%, 68% |
| With no erasure and no cleanup | 7.32 | 98 + 61 | 68% |
| With the cluster in memory | 7.88 | 123 + 65 | 75% |

The last backup never waited for cleanup, and the cores were as idle in every half second. **The night is a closed loop, and waits for the chain of one backup.**
2,048 run at once, so the window is 25.4 times a backup's mean time, and each 10 ms of that is 0.25 s. On an ordinary night it is about 275 ms:

| Step | ms | Of which |
| --- | --- | --- |
| The handshake, Hello and the Save | About 50 | A group's 300 clients all come back at once |
| Waiting until the group ahead is prepared | 40 | |
| Preparing | 77 | The opening 10, and then the pack 68 beside the twin's opening 45 |
| Committing | 103 | The intent 18, and two crossings with their rounds and marks 80 |

Only 60 ms are the link. The rest is steps in a row on a few threads, most of which grow with the group. [A trial build](trials/night-switches.patch) switched designs between the nights of three runs, each without cleanup:

| Design | Window, s | The nodes' CPU, s | Verdict |
| --- | --- | --- | --- |
| As it was | 7.35, 6.76, 7.15 | 96, 87, 91 | |
| A group leaves 40 ms after the one ahead | 7.00, 6.69, 6.75 | 104, 100, 105 | Tried again below |
| After 20 ms | 8.72, 7.67 | 122, 108 | The disk is 78% busy, and every step is slower |
| 16 threads for an entry node, not 8 | 7.74, 7.28, 7.49 | 104, 96, 104 | No gain |
| That, and 30 ms | 8.02, 8.41, 7.12 | 121, 115, 112 | Lost |
| Two entry nodes at a site | 7.72, 7.24 | 118, 106 | Lost |
| That, and 40 ms | 8.65, 6.76 | 130, 111 | Lost |
| Four entry nodes | 8.05 | 136 | Lost |
| No gaps between the log's batches, and rounds that overlap | 7.76, 7.12 | 100, 94 | No gain |

The nights differ, and later ones are slower. But with 40 ms the wait for the group ahead halved and no other step grew, so I expected 6%.
A timer would also split the small groups of real trees, so [the real version](trials/second-group.patch) let a group of 144 leave beside one other. It ran in turn with 4ae5841d, with the changes to erasures, and **without the final restores**:

| Window, s | Before | With it | The disk was busy, before and with it |
| --- | --- | --- | --- |
| Night 2 | 7.77, 6.50, 6.27 | 5.83, 6.34, 6.28 | 44 to 48%, 56 to 61% |
| Night 3, a patch day | 12.31, 6.95, 6.79 | 6.78, 8.00, 7.11 | 45 to 68%, 63 to 79% |
| Night 4, with cleanup | 8.01, 7.44, 7.07 | 8.06, 7.30, 10.54 | 46 to 50%, 60 to 85% |

**It gains nothing that shows, and was taken out.** Twice the groups make twice the syncs on the one disk. The erasures' changes were not run in this night without it, and no gain should be expected of them here.

**Three nights stood still for about 3 to 5 s,** with the disk 68 to 86% busy over the whole window: the 12.31 and the 10.54 above, and a tenth night of the trial build. The last two stood still as they began, with their erasures, and the first had none.
Their cause was not traced. It may be what makes this night take over 10 s in some sittings.

## What stands in the way

The night with cleanup uses about 187 CPU seconds, a third of them in the generator. That is 5.8 s of all 32 cores, and 0.6 of this machine's 8.55 s is 5.1. So no change to the waiting alone can reach the aim.
Every design that fills the idle cores does so with more groups, and pays in CPU and syncs what it gains. It would take a fifth less CPU, whose profile is [flat](cost-of-a-group.md#the-figures), and also [a crossing fewer](night-redesigns.md).

## Comparing a cell with its twin

In [LI8](bugs/LI8-return-of-a-site-stops-restores.md), a closed cell compared 380,000 records to copy three. Both sites looked up each record with its intent and its doubt.
They now scan the range, and look up only what differs or has a change under way (`catalog/summaries.go`). In `BenchmarkComparingAfterARestart`, a record takes 5.4 and 6.5 µs in place of 19.5 and 20.0. No large cluster was run.
Every history in the catalog's tests checks that the scan gives the same summaries as the look-ups, and passes over nothing in which a site is behind.

**The whole range is still read and sent,** and again if the twin opens meanwhile. Digests of finer ranges that are worked out on demand would need the same scans, and save only the bytes. Stored ones need new sums in the log, and were not built.
