# The later nights of real trees

## The problem

After [Saves of any tree](save-any-tree.md), a [night of real trees](../docs/figures.md#a-night-of-real-trees) missed all its aims. Against 0.7.0 the nodes used 0.30 on an ordinary night (the aim is 0.2),
0.71 on the night after the first, and 0.77 with cleanup (0.33). The client used 0.71 (0.5). Two of those nights had never been profiled.

Unless it says otherwise, each figure here is of 64 machines and 16 nodes on four cores of a crowded host, where the same run varies by a fifth and everything costs about twice what it does on an idle one.
Profiles are `perf`'s, so they include the kernel. Calls were counted where they are served.

## The second night: a node that was never cached

I guessed at work that the first night had put off. The calls showed something else: 35 of 64 backups opened an upload, only to read a node or two of their parent.

The client cached a node when it sealed it, and it sealed only those that the cluster lacked. When a first backup's last put loses a race for one chunk, its nodes are completed again, and the
cluster already has those that do not point to that chunk. They were never cached. Now they are, and no backup of that night opens an upload: 80 ms became 37 to 47, as on any other night.

Of 64 backups on an ordinary night, none or one now leaves the Save. That one has about 2.6 MB of new data, and the limit is 2 MiB. By the workload's draws, two backups in 768 have so much.
A report that one edit opened two uploads could not be reproduced in 50 runs, with or without this fix. The test now demands the exact count.

## Edits of long files

Whether to split a chunk takes a query, and a query took an upload. So each machine with a mailbox or a database of over 3 MiB paid about 200 calls a night. The measured night has no such file.

| Option | Verdict |
| --- | --- |
| Split by the parent's hints alone, and send every fragment | No. A recurring edit would send 64 KiB for 8, and an edit that is undone would store new fragments of a chunk that the cluster has whole. |
| Never split in a Save | No. It gives up [two thirds of the saving](finer-chunks.md) for just the files with few edits. |
| **A peek: a query that claims nothing** | Kept. One call asks about each chunk and all its fragments. It gives refs only where the parent has them, so the Save's rule for refs is as it was. The client sends the rest, and the group finds them. |

The commit still reads the replaced lists of fragments, which no client caches. A Save's nodes are not in the index, so a test found that a second name of such a file stored its lists again.
The client now keeps the parent's lists where it has read the file's earlier version. A copy elsewhere stores them anew, at about 400 bytes for each split chunk, and no fragment.

## The client

A profile of one backup of 4,700 files was flat: `stat` and listing 30%, page faults 23% (counted in the others too), the packages' initialization 8%, one collection 8%, the runtime's monitor and scheduler 10%.
These are means of 24 lone backups each, in turn, with `GOMAXPROCS=32`:

| Variant | CPU, ms | Page faults | Wall, ms |
| --- | --- | --- | --- |
| 0.7.0 | 151 | 6,507 | 238 |
| As it was | 98 | 4,921 | 169 |
| No collection | 94 | 4,874 | 157 |
| That, and the heap in huge pages from the start | 100 | 1,959 | 167 |
| No collection, one core | 76 | 4,132 | 169 |
| That, and huge pages | 74 | 1,813 | 169 |
| The same with two cores | 83 | 1,829 | 162 |

I expected most from huge pages. They removed three faults in five and no time: on this virtual machine it is touching fresh memory that costs, in pages of either size.
Cores are what costs. Each has its own spans of the heap, and a page that is read before it is written interrupts them all.

[An earlier trial](process-start.md) dropped one core for want of a way to give large backups theirs back. A timer would have slowed those, so `base/cores` goes by the work: no parent, a parent of over 40 leaves,
16,384 entries, 2 MiB to read, or an upload from the start. That gained less than the table: 96 to 86 ms, and 82 without the collection, for about 20 ms more of wall time. In a further run it was within 3 ms of
`GOMAXPROCS=1`, so the difference may be noise. Patterns that are compiled on first use, declaring only the one command, and a census that is not sorted each took about 2% of the profile. They were not timed by themselves.

**What bounds it.** A third is `stat` and listing, which is the floor's 3 µs a file at this host's prices. A fifth is starting: `--version` alone takes 13 ms. Most of that is the initialization of the server's libraries,
which the client's own package lacks. The rest is reading the parent and building the tree, at about 7% each.

## The night with cleanup

It cost 173 ms a backup. Roughly 40 were the backup, 70 its erasure, and the rest cleanup.

### Erasures

The waves of [the commit path](commit-path.md#erasures) began only once 64 changes had met at one node within a quarter of a second. Here they never did, so each erasure took its dozen steps alone.
These are 96 erasures by 65 commands at once, with nothing else going on:

| Design | Nodes, ms each | `twin.shred` | `keys.destroy` | `cell.Exchange` | Median wait, s |
| --- | --- | --- | --- | --- | --- |
| As it was | 88 | 92 | 1,168 | 4,555 | 1.62 |
| A wave leaves when the one ahead has ended | 71 | 82 | 848 | 4,070 | 1.33 |
| **That, and its members wait for each other at every batch** | **41** | 18 | 288 | 2,712 | 0.94 |

The gate alone did little, since a wave fell apart at its first step. The first member to wake started a batch by itself, and so did the second. A linger at each batch only halves that, and holds up its other users.
A `batch.Cohort` knows how many are coming, so a step waits no longer than they take, and 10 ms for one that has taken another path. The cost is that a change waits for the one ahead, for 250 ms at most.

A first version let four changes pass before it made waves, to spare a few clients in a closed loop. Erasures seldom overlapped that much, and it changed nothing. Now a wave lingers 10 ms for such clients, which keeps them in one wave.

Each erasure still takes a barrier for its ticket, which is over a quarter of the remaining exchanges. A ticket from a replica that passed one lately would save that, and was not tried.

### Rewriting

`gc --wait` rewrites each file that is a sixteenth dead, which here is nearly the whole store: about 13 MB for each backup. That was 11% of the night in one profile and 31% in another.
The difference was the page cache, finding and clearing pages for the copies. They are now written directly, a MiB at a time, and writing fell from 17% of the night to 2.5%.

Syncing and dropping each 2 MiB would have been portable, but costs a disk that seeks eight syncs a file. Reading directly was not tried. Reading is 3 to 7%, and checking and narrowing the shards 4%.

## A million files

The tree has 40,000 folders of 25 small files. The changes are scattered evenly, which is the worst case. Each row is one run.

| Changes | Path | New | Nodes' CPU, s | Client's CPU, s | Its memory, MB |
| --- | --- | --- | --- | --- | --- |
| All | Upload | 270 MB | 31 | 46 | 268 |
| 10 | Save | 0.5 MB | 0.2 | 12 | 266 |
| 100 | Upload, with 14 puts and 314 reads of shards | 2.8 MB | 1.6, under a profiler | 13 | 264 |

Listing twice was 68% of the client. The census cannot simply keep its nodes, which take 400 bytes each, and one changed folder among 40,000 would void them all.
It now keeps about 16 bytes of stamps for each file. The walk lists each folder again, and takes its files' stamps from the census if its change time shows that it has kept its names. So a move is met exactly as before.
That took 12.5 and 11.3 s to 10.5 and 10.1.

**Not mended:** each scattered change costs a leaf of about 28 KB, so from about 70 on they outgrow a Save. Leaves of a quarter the size would raise that to about 170, counting the inner nodes, but rewrite every tree once,
and again whenever a client of 0.7.0 takes a turn. A larger Save would send both sets of nodes uncompressed, three times what the upload sent.

## A hundred nights

Four machines of the night's kind backed up 110 times, with nothing erased. No backup opened an upload or read a shard. From the first ten nights to the last, the polls of shards and the commands to the twin kept their number and about their size.
The client went from 81 to 82 ms by night 100, and the nodes, with groups of one, from 92 to 114 ms while the host's load rose too. Nothing was found to mend.

## Against 0.7.0

These are d5d0f67c and 0.7.0 in turn, two runs each, with seed 1. The later build has all the other work of the time, such as cheaper groups. Its first run's listings and restores matched, and the others left those out.

| ms a backup | 0.7.0 | Now | Ratio of the means | Aim | Floor |
| --- | --- | --- | --- | --- | --- |
| Nodes, night 2 | 120, 98 | 29, 20 | 0.22 | 0.2 | 2.5 |
| **Nodes, night 3** | 94, 91 | 37, 32 | **0.37** | 0.2 | 2.5 |
| Nodes, night 4, with cleanup | 184, 194 | 127, 110 | **0.63** | 0.33 | |
| Client, nights 2 to 4 | 148, 120, 120; 118, 121, 124 | 71, 80, 77; 68, 70, 72 | **0.58** | 0.5 | 20 |

**All the aims are missed here.** Four cores spread 64 backups over two seconds, so groups and waves are far smaller than on 32 cores, where the aims were set. That was not run.

- **An ordinary night** is bound by its groups. Checking, surveying, comparing and completing a Save is about 12% of the nodes' CPU, or 4 ms. The scheduler and its monitor are 31%, and the rest is calls and syncs,
  nearly all of them once for each group. Night 3 has the one backup that leaves its Save. That may be why it costs 10 ms more than night 2, which was not traced.
- **The night with cleanup** adds about 23 waves of erasures, each as dear as a group, and then 13% for rewriting and 7% for the index's drops and the compactions after them. Marking takes next to nothing.
  Copying 13 MB takes about 5 ms at the least, so the floor is about 10 ms.

## On 32 cores

These are ea1f081d and 0.7.0 in turn, three runs each, on 32 cores of an AMD EPYC with nothing else running. The workload had seed 5903 and 128 machines, half the number that the aims were set with.
Every run's listings and restores matched. The cores waited for their host for 19 to 23 s in 0.7.0's runs, and for 2 to 8 s in the others, which may flatter the new build.

| | 0.7.0 | Now | Ratio of the medians | Aim |
| --- | --- | --- | --- | --- |
| **Nodes, ms a backup: night 3** | 72.4, 80.2, 81.6 | 18.6, 20.3, 18.5 | **0.23** | 0.2 |
| Night 2 | 78.3, 81.2, 90.4 | 19.7, 21.9, 21.2 | 0.26 | |
| Night 4, with cleanup | 141, 169, 152 | 75, 88, 89 | **0.58** | 0.33 |
| Night 1 | 531, 343, 363 | 225, 257, 244 | **0.67** | 0.5 |
| Client, ms: night 3 | 133, 139, 144 | 71, 71, 68 | **0.51** | 0.5 |
| Night 2 | 138, 149, 152 | 73, 69, 68 | 0.46 | |
| Night 4 | 134, 141, 152 | 66, 75, 76 | 0.53 | |
| Night 1 | 2,503, 2,120, 2,130 | 282, 314, 294 | 0.14 | |
| Window, s: night 3 | 1.20, 1.24, 1.23 | 0.70, 1.02, 0.96 | 0.78 | |
| Night 2 | 1.25, 1.33, 1.41 | 1.08, 1.01, 1.08 | 0.81 | |
| Night 4 | 3.02, 3.33, 3.30 | 3.42, 3.77, 3.93 | **1.14** | |
| Night 1 | 20.3, 16.6, 16.6 | 2.64, 3.27, 2.86 | 0.17 | |
| p99, s: night 3 | 0.90, 0.96, 0.96 | 0.59, 0.81, 0.72 | 0.75 | |
| Night 4 | 1.20, 1.05, 1.28 | 0.64, 0.72, 0.88 | 0.60 | |

**All four aims are missed,** two of them narrowly. An ordinary night costs the nodes about what it did [before these changes](save-any-tree.md#on-32-cores), 19 ms. Its ratio fell mostly because 0.7.0 cost more in this sitting, with another seed.
Night 4's window got longer, though its backups are quicker. The waits between waves of erasures and the direct writes are suspects, and neither was timed.
