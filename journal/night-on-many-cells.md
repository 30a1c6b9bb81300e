# The night on many cells

## The problem

On 1,000 nodes, 0.5.0 took 19.3 s over a night that 16 nodes did in 6.5, and 7.9 ms of the nodes' CPU for each backup against 2.1. The aims are 5 s and 1.5 ms.
The floor, from each step timed alone, is 0.33 ms. A study of 0.5.0 counted the calls between nodes:

| Nodes, catalog cells | Members of a group | Calls a group | Of them: log, R19's polls, index | Nodes' CPU a backup, ms |
| --- | --- | --- | --- | --- |
| 16, 1 | 74 | 229 | 109, 21, 37 | 2.3 |
| 64, 1 | 68 | 369 | 190, 66, 38 | 3.1 |
| 256, 1 | 64 | 843 | 468, 218, 37 | 4.3 |
| 256, 8 | 2.5 | 416 | 201, 76, 65 | 35 |

Groups' packs went to all cells in turn, so a group's members had chunks in all of them, and [R19](bugs/S3-saved-at-one-site.md) asked each. A cell added 41 calls to every group.

## Small packs keep to two cells

[Shared rounds](shared-rounds.md) have since replaced this.

| Option | Verdict |
| --- | --- |
| A standing word from each cell, once a second | The study measured 12% less CPU on 16 nodes and 30% on 256. It weakens R19, whose word must be later than the Save. |
| All small packs in the catalog cell | The cheapest. But that cell would fill first, and it needs room for the catalog. Tests with two cells would no longer cross cells. |
| Stay with a cell for some minutes, or some bytes | A source's chunks then spread with its age, and each restart or hiccup adds a cell. |
| **The own cell stands in for the catalog cells, and one partner for the rest** | Kept (582206ea). On two cells it is what there was. |

The partner is the first, in an order that depends only on the cell's number, that is usable and not an eighth fuller than the catalog cell. So both sites' entry nodes agree with no call and no stored state, and a partner that was down is taken up again. Only the last option was built.

Alone, on a busy machine, with 512 nodes and a quarter of the night, one run each: 7.0 ms a backup became 4.7, and on the first night 9.7 became 5.7.

`bench night --nodes 1000 --nights 2` on an idle 32-core AMD EPYC, alternating, with profiling on. The new build also had the two changes to applying, below. The first two pairs waited for their host.

| Pair | Night 2, s | Its nodes' CPU, s | First night, s |
| --- | --- | --- | --- |
| 1 | 35.6, then 15.7 | 716, then 276 | 78.7, then 31.6 |
| 2 | 49.5, then 14.0 | 889, then 251 | 65.1, then 28.1 |
| 3 | 20.8, then 12.4 | 455, then 224 | 47.1, then 23.9 |

**What it costs.** The cells fill unevenly, by up to an eighth of their free space. On one machine they all report the same disk, so the partner never changes, and nearly all of the benchmark's bytes lie in one cell. While the partner is down at one site, every small backup of its catalog cell sends its data again; before, most did for any cell.

**What it does not do.** Chunks that a large backup stored, and stores of earlier releases, still lie in every cell. A group that uses them still asks all. That needs rounds that groups share.

## Idle cells

A profile of half a night on 1,000 nodes then had 62 s in the 32 working nodes, and 25 s in the rest, nearly all in Raft's exchanges. I had expected cleanup. It was R8's check that a cell has not been replaced: every node called the twin each second, and each call took a barrier there, which is seven more calls.
Only a catalog cell vouches for backups, so the others now call every ten seconds.

Alone: 256 idle nodes on the busy machine took 1.6 cores, and now 0.83. In simulated time, a pair of such cells made 1,733 exchanges in 20 s, and now 795.

## Applying

From profiles of the whole second night on 16 nodes, on the busy machine, one each. The nodes' samples went from 110 s to 101.

| Change | Its own function, s before and after |
| --- | --- |
| A narrow scan looks through the last 8 KiB of changes, and makes no new order of its table (951846f6). Erasing a source's newest backup did that on every replica | 3.2, 1.6 |
| The choice of a parent reads four fields of its record, and decodes nothing (ca71da46) | 2.4, 1.4 |
| Growing a call's stack in one step (0e7fde34) | 3.5 in growing; then 1.8, and 1.5 in clearing the frame. No gain, and removed (36a4d594). The study had 6% |

## What is left

Microseconds for each backup on 16 nodes, after those changes:

| Cause | Now | Floor | Next |
| --- | --- | --- | --- |
| Calls, with the scheduler and the collector | 580 | 25 | Fewer calls: one for each index cell, and rounds to a bare majority |
| Applying on 16 replicas, and flushes | 300 | 12 | One record for a group, and fewer appliers |
| Handshakes | 210 | 132 | |
| The index | 190 | 8 | Over a quarter is Pebble's single reads, probably as cleanup drops entries. Read them in order |
| Raft and its syncs | 115 | 8 | |
| R19 | 100 | 2 | Shared rounds. A poll opens each file again |
| All else | 455 | 140 | |
