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

## Not built

| Idea | Why not |
| --- | --- |
| Leaves of a quarter the size | By a model they save 19% of the tree's new bytes on this night, about 0.8 ms, and cost the client as much in files of its cache. With 100 changes scattered over a million files they save 71%, which would keep that backup within a Save. They also rewrite every tree once. |
| The client copying unchanged leaves | Building takes 4.5 ms of 80, and half the leaves change. |
| Split chunks in a Save | Whether to split takes a query. So an edit in a file of over 3 MiB still opens an upload. |
| An upload's commit without reads | Only reading shows that a ref holds the node which the client names. |
