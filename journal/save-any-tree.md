# Saving a tree of any size in a group

## The problem

Only a tree of one node, about 750 files, could join a group. Every real machine tried that, gave up and started again as an upload:
201 calls, 9 log entries, 68 syncs and 26 reads of shards for about 60 changed files. The gateway read 500 KB of a 200 KB tree, to survey it
and then to compare it. On a night of such trees the nodes used 68 ms of CPU a backup, against a floor of about 2.5.

## The design

A Save brings the new nodes as drafts, and the parent's nodes that they replace. A draft is surveyed as an ordinary tree whose new chunks and
nodes lie in two packs that do not exist. So the survey by difference, its seams and the comparison are the code that uploads use.
Once the group has chosen the refs, the counts of uses move from those two packs to the real ones.

- **A replaced node counts only if keys lead to it from the parent's root.** Taking any node that hashes to its pointer's key would be
  simpler. But a client could then point to a stored ref under the key of other bytes, and so choose what the backup is thought to reach.
- **Hello signs the parent's root.** The Save then opens no key. Keeping manifests in memory would outlast an erasure.
- **A difference needs the parent's counts of uses.** Every tree of several nodes now stores them. Without them the whole tree is surveyed.
  `TestR2_ADraftsDifferenceIsAlwaysWhatAWholeSurveyFinds` draws histories with copies, long and split files, and careless clients.
- **Each node is parsed once,** into a third of the memory of its entries. Completing it rewrites the pointers and copies the rest.
- **A new chunk may be a copy of one in a leaf that did not change.** Only its ref shows that, so the group counts again once it has the refs.
  Counts against donors and fuller backups cannot be repeated there, and ask the index first.
- **A backup that outgrows its Save carries on.** It opens an upload, and stores what it has kept through that. It starts again only if
  that upload has another parent or cut-off than the Hello.

We meant to send a reason with each refusal. It proved needless: after any refusal the client opens an upload, whose answer says
whether the work still holds. The reasons in `backup/attempts.go` are the client's own.

## Counts

`tests/nights` plays 96 machines that arrive over 0.3 s at one entry node, and then one alone, in simulated time. Calls include idle ones.
The first column is from a profile of real processes, so it compares only roughly.

| For each backup | 0.7.0 | In the crowd | Alone |
| --- | --- | --- | --- |
| Calls | 201 | 15 | 290 |
| Log entries | 9.4 | 0.4 | 8 |
| Syncs | 68 | 5 | 109 |
| Reads of shards | 26 | 0 | 0 |

With four entry nodes the same crowd made groups of under four, and 44 calls and 19 syncs a backup. A group costs about 160 calls and 70 syncs
whatever its size, so its size bounds the night.

## What the profiles showed next

These are of 64 machines at once on five cores of a crowded host, where everything costs nearly twice what it does on an idle one.

| Step | Nodes, ms a backup | Client, ms |
| --- | --- | --- |
| The Save, with 32 at once | 59, 61, 64 | 100, 105, 113 |
| One listing, and groups that gather | 87, 50 | 91, 87 |
| No idle stand-ins | 35, 37, 39 | 73, 76, 79 |

**Stand-ins.** A backup that lasted a second opened an upload, so that a case's closing would wait for it. In a rush nearly all did, and that
cost more than the Save. It now asks each second whether a closing is announced. Allowing none in a rush would have failed more backups at
a closing, and a grace of ten seconds would have slowed every closing. A backup that lasts over five seconds still opens one.

**The client listed every tree twice,** for the census of [C55](bugs/C55-move-copies-on-one-device.md) and for the walk. If no folder has changed since
the census began, its nodes now stand for the walk's. Listing fell from 45 to 21 ms. A tree of over 32,768 entries is still listed twice.

Of the nodes' 37 ms, the Save's own work is about 5: parsing both trees 1.4, compressing the new nodes 1.8, and checking chunks, surveying and
comparing the rest. All else is calls, syncs and scheduling, most of it for each group. Of the client's 80, `stat` and listing take 21,
page faults 18 (counted in the others too), the packages' initialization 8, and its credential 3.5. Its floor of 20 ms allows 5 for starting.

## Against 0.7.0

The same 64 machines and five cores, in three alternating turns of three nights. A turn's first night is left out, as it has the other program's
changes too. The first figure of each row is of the night after the first backups, which costs both more. We did not find out why.

| ms a backup | 0.7.0 | Now | Ratio of the medians | Aim | Floor |
| --- | --- | --- | --- | --- | --- |
| Nodes | 99, 82, 79, 77, 84, 78 | 65, 31, 27, 28, 34, 27 | 0.36 | 0.2 | 2.5 |
| Client | 122, 107, 111, 120, 132, 123 | 73, 71, 82, 70, 85, 75 | 0.61 | 0.5 | 20 |
| Nodes, first night | 297 | 299 | | | 56 |

**Both aims are missed here.** About 40 backups arrive each second on five cores, which keeps the groups small. On 32 idle cores with 256 machines,
0.7.0 took 68 and 139 ms in one run. The other five runs, and all of the new code, were cut off by a time limit that was set too low.

## On 32 cores

These are ae77a672 and 0.7.0 in turn, three runs each, on 32 cores of an AMD EPYC with nothing else running. [The workload](../docs/figures.md#a-night-of-real-trees) had seed 5902 and 128 machines, half the number that the aims were set with.
Every run's listings and restores matched. The cores waited for their host for 2, 16 and 51 s in 0.7.0's runs, and for 172, 3 and 41 s in the others.

| | 0.7.0 | Now | Ratio of the medians | Aim |
| --- | --- | --- | --- | --- |
| **Nodes, ms a backup: night 3, an ordinary one** | 64.1, 61.3, 66.6 | 24.3, 18.4, 19.5 | **0.30** | 0.2 |
| Night 2 | 62.6, 71.4, 79.7 | 57.9, 44.0, 50.9 | **0.71** | |
| Night 4, with cleanup | 125, 145, 145 | 111, 87, 113 | **0.77** | 0.33 |
| Night 1 | 414, 296, 279 | 420, 328, 383 | **1.29** | 0.5 |
| Client, ms: night 3 | 122, 129, 140 | 92, 76, 93 | **0.71** | 0.5 |
| Night 2 | 120, 128, 135 | 108, 82, 100 | 0.78 | |
| Night 4 | 123, 127, 136 | 93, 77, 94 | 0.73 | |
| Night 1 | 1,911, 1,674, 1,995 | 2,252, 1,461, 1,805 | 0.94 | |
| Window, s: night 3 | 1.09, 1.12, 1.20 | 0.94, 0.94, 0.98 | 0.84 | |
| Night 2 | 1.12, 1.21, 1.22 | 1.20, 1.16, 0.96 | 0.96 | |
| Night 4 | 2.58, 2.71, 3.12 | 2.61, 2.14, 2.59 | 0.96 | |
| Night 1 | 15.7, 13.1, 15.6 | 21.2, 12.1, 15.3 | 0.98 | |
| p99, s: night 3 | 0.86, 0.99, 1.07 | 0.79, 0.72, 0.85 | 0.80 | |
| Night 2 | 0.99, 1.01, 1.00 | 1.10, 0.87, 0.84 | 0.87 | |
| Night 4 | 1.09, 1.01, 1.25 | 0.96, 0.82, 0.89 | 0.82 | |
| Night 1 | 15.5, 12.8, 15.3 | 21.1, 11.6, 15.0 | 0.98 | |

**All four aims are missed.** The first night cost the nodes more in each of the three pairs, though its median lies within 0.7.0's range.
Night 2 has as many changes as night 3 and costs the nodes 2.6 times as much, where 0.7.0 shows little difference. Neither was profiled then: see [the later nights](later-nights.md).

## Not built

| Idea | Why not |
| --- | --- |
| Leaves of a quarter the size | By a model they save 19% of the tree's new bytes on this night, about 0.8 ms, and cost the client as much in files of its cache. With 100 changes scattered over a million files they save 71%, which would keep that backup within a Save. They also rewrite every tree once. |
| The client copying unchanged leaves | Building takes 4.5 ms of 80, and half the leaves change. |
| Split chunks in a Save | Whether to split takes a query. It was [built later](later-nights.md#edits-of-long-files). |
| An upload's commit without reads | Only reading shows that a ref holds the node which the client names. |
