# Sums in the state machines, and the cost of a new disk

## The problem

Several routine events read everything that a cell stores:

| Event | It read |
| --- | --- |
| A cell starts, and then every two minutes | The twin's summary of every backup and tombstone, with about four single reads for each |
| A cell starts | The ID of each of the twin's packs, with a single read for each, and all records again to find those without a key |
| A node starts, and hourly | Every record, beside its key slots |
| A node goes, comes or is drained, or a leader changes | Every record, on the leader |
| A node has a new disk | Its keys in random order, and its cell's whole directory again for each 65,536 shards |

With a million backups, 0.7.0 took 442 CPU seconds to stop and start, and over 1,490 to replace a disk.

## Sums

| Option | Verdict |
| --- | --- |
| Work digests out at each start, on both sides | It saves the link and the single reads, and still reads all. |
| A checkpoint file on each node, with the log's index | It needs to know what has changed since, and a proof that the disks are of the same history. That is what R16 cannot take on trust. |
| **Sums in the state machine** | Chosen. They change in the same entry as their records, so old disks have old sums, and the store's checksums cover them. |

The sums only choose what is read. `Behind` and `Missed` judge a record as before, and the marks are untouched. A range is passed over only if both sites have the same digest and neither has an intent or a doubt in it.
Every history in the catalog's tests is played again with the sums, and checked after each command: the sums equal a recount, and no record in which a site is behind lies outside the spans. The simulation recounts at its end.

A command sums 1,024 old records at a time, so replicas of 0.7.0 never have to agree with a row that they do not know.

Rows by range and set of holders were the first plan. At the hospital nearly every backup would have had a row of its own. There are now rows by node and range, and rows by set of holders with no range.

**The cost is on the commit path.** `BenchmarkNightOfGroups` went from 129 to 143 µs a backup, over 16 replicas. A second pair of runs gave 129 and 467, when a recorded check had begun on the same cores.

## A new disk

Stores that 0.7.0 had filled with tiny locked backups were copied, and opened by each build: 16 nodes on three cores, in memory. A step ends when `status` is healthy, which it is asked each second, and the nodes are quiet.
The figures are the nodes' CPU seconds, one run each.

| 100,000 backups, a node's disk emptied | CPU | What the profile then showed |
| --- | --- | --- |
| 0.7.0, on a real disk, beside a test suite | 163 | Single reads of the catalog, of which many were for `status` |
| With the sums, keys in the order of their IDs, and `status` passing over those that are done | 58, twice | 37% in reading and decoding whole records |
| One decoding for each revision in place of three, only the wrap for the key service, revisions sharing commands, and 512 at once | 34 | Flat: 23% applying, 18% serving calls, 12% examining slots |

The changes in each row were not measured apart. Both builds were then run in turn, while the machine's load was over 100:

| CPU seconds | 0.7.0: 20,000 backups | 100,000 | Now: 20,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Replace a node's disk | 13.9 | 127 | 7.1 | 41 |
| Stop and start all nodes | 9.0 | 48 | 11.9 | 12.9 |
| `report` | | 4.1 | | 2.5 |

The start also gains from the index's journal. It was slower in the small store, which was not looked into.

That was a third of 0.7.0's cost, where the aim was a fifth. A later profile, on a noisier day, had 61 s for the same step. These changes followed:

| Change | What it did |
| --- | --- |
| 2,048 keys take each step together, in place of a goroutine for each. Neighbouring records are read in one scan, and neighbouring slots wiped in one write | 61 s became 40. Writing to sockets fell from over 2.6 s to 1.3, and `status`, which looked up 16,384 records each second, from over 3.6 s to 1.9 |
| A revision changes its three fields in the encoded record, and decodes no other | No gain: walking the fields cost what decoding them had. It is kept as [a patch](trials/splice-revisions.patch) |
| A quicker walk over short fields, no decoding of earlier wraps, and no hashing of a summary that stays the same | Not measured apart |

| CPU seconds to replace a disk, with the builds in turn | 100,000 backups, on three cores | A million, on 32 |
| --- | --- | --- |
| 0.7.0 | 96 | Over 1,490 on four cores of another machine, where it was stopped |
| Before these changes | 45 | |
| With the first | | 331 |
| With all | 24 and 26 | Not run |

**So it costs a quarter of 0.7.0's at 100,000 backups. With a million, 331 s misses the aim of 300,** though that run lacked the last change, and 0.7.0's own figure is only a lower bound.

What bounds it is R14: repair never copies a shard. So three keys in four get a new secret, which takes two revisions on each of eight replicas, six shards stored and five destroyed. Applying is a third of what is left.
Two ways past that were only reasoned:

- **Working out the lost shard** from four others needs no command, and perhaps a twentieth of the CPU. But the disk that was taken out has that shard too, and no erasure reaches it. After four replacements the discarded disks would hold a whole secret.
- **Opening the secrets of a whole step by one prefix,** as a group does, saves one revision of the two, or about a seventh. It needs a new way to close the secrets of a repairer that has died.

Runs of 8,192 neighbouring keys are taken in random order. In one order, two new disks would keep meeting at the same keys, and spoil each other's revisions.

## Packs

A round of repairs now lists further jobs from its audit's cursor. It ends when the members change, a disk reports damage, a cellmate lacks more than it did, or 200 times the audit's length has passed.
By arithmetic, the hospital's 690 audits for one disk become about four. The cursor is in memory: a node that restarts audits once, and finds what is left.

The plan was to sort reads by their places on the cellmates' disks, on the estimate that each of a shard's eight reads is a seek. That was wrong for young disks. Pack IDs begin with a time, so their order is already that of writing.
`BenchmarkRefillADisk` counts the requests that do not follow the last within 1 MiB:

| Batch | Seeks for a shard, in two runs |
| --- | --- |
| 8 MiB, as in 0.7.0 | 2.1 and 2.3 |
| 32 MiB | 1.4 and 1.5 |

Four batches run side by side, which accounts for most of the rest. Disks whose shards have been moved by years of compaction and repair were not measured, and no single order suits all cellmates then.

## The audit trail and the report

`audit verify --since` already had a checkpoint, which the auditor keeps. `--only-new` starts there, at the client and on each node, and checks all entries if any copy does not go on from it.

The report [skips old backups](abridged-report.md), by the same digests.

## What still reads everything

- A node's start reads its file of key slots twice, and its cell's state in the background.
- A node audits the whole directory when it starts, when the members change, and at intervals of 200 times an audit's length. So does the leader while a node is drained.
- Each site's cleanup removes packs in its own time. While they differ, so do the digests of those ranges, and a start reads their IDs.
- A cell that hears from single nodes of a twin without a leader reads all their summaries.
