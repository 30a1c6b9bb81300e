# Restoring by pack, on disks that seek

32 disk images of 256 MiB restored at 470 MiB/s after their first night, and at 175 after 12 more, from disks capped at 200
requests and 200 MiB a second. The aim was 1,200 fresh and 800 after 30 nights, with no chunk kept twice.

## What a request costs
At those caps one request is worth 1 MiB, which is a whole shard of a full pack. Each night rewrites 1% of an image in
scattered runs, and so 6% of its chunks. After 30 nights an image lies in about 110 packs, of which a third of the bytes are still its own.

Before building anything we counted requests from the real refs of four such images, for four ways to read them.
"On one disk" cuts a pack into four runs of whole chunks, in place of a quarter of each chunk on each disk. "Exactly" reads a table, and then each run of wanted chunks.

| Requests, MiB | Night 1 | Night 13 | Night 31 |
| --- | --- | --- | --- |
| Striped, whole shards (kept) | 528, 511 | 1,052, 903 | 1,772, 1,486 |
| Striped, exactly | 1,056, 511 | 21,068, 511 | 30,776, 511 |
| On one disk, whole shards | 528, 511 | 1,031, 902 | 1,666, 1,474 |
| On one disk, exactly | 1,056, 511 | 6,108, 511 | 8,979, 511 |

We had expected a chunk on one disk to win. It does if chunks are read exactly, by 3.4 times, and that still loses to whole shards by five.
With whole shards it saves 6%, since nearly every quarter of a pack holds something that is wanted. Its parity would span several chunks, so no node
could drop or wipe a slot alone, as compaction and erasure now do. That layout was counted and not built; the format is unchanged.

## Two changes
1. **The disk is asked for a whole shard** unless a single slot is wanted. Before, it was only when a third was wanted, and only if a request named several shards.
2. **The client plans by pack.** It lists 6,000 chunks ahead at first, and up to 32,768. The first step of 16 MiB that needs a pack fetches all that later steps need of it, and they wait in memory.

The obvious plan, writing each pack's chunks to their places as they come, was not tried. It would scatter small writes over the
destination's disk, rule out direct writes, and do nothing for `cat` and `--tar`. Only the packs that are half used at one moment need
memory, about one for each night, so files can still be written in order.

The four images on a loop device, after night 31, one run each:

| | Disk requests | MiB | Reads of shards |
| --- | --- | --- | --- |
| The plan alone | 12,127 | 1,150 | 2,455 |
| Whole shards alone | 3,216 | 1,489 | 9,596 |
| Both | 3,134 | 1,555 | 2,495 |

So the plan seemed to save only processor time: the page cache hid the repeats. On capped disks it did not. Probably a gateway there often turns to parity, so that each
repeat of a pack can go to other disks.

## On separate machines
Sixteen two-core virtual machines and two eight-core clients, whose traffic runs through tunnels that use those cores. One site was down, and the shards were dropped
from the page cache. Every byte was compared. Each figure is one run, in MiB/s.

| | Fresh | After night 31 | GiB read, aged |
| --- | --- | --- | --- |
| Both changes | 1,154 | 712 | 13.8 |
| Parity asked for only after 3 s | 1,011 just after a restart, 1,241 | 752 | 11.7 |
| Parity asked for after four times the usual answer (kept) | | 766, 752, 745, 759 | 12.2 |
| The same without the plan | | 522, 518 | 15.9 |
| The same with three times the reads let in | | 752 | 12.6 |
| From the page cache | 1,463 | | |

A read used to ask for parity once a shard was 50 ms later than twice the others. In a storm every disk has a queue, so that only added to them.
In the first minute after the nodes had restarted, aged storms gave 645 to 694. We did not find out why.

The aged storm is bound by requests: 14,200 shards over eight disks is 8.9 s, or 920 MiB/s, if they are spread evenly and nothing else is asked.
Here two slow machines had been passed over during the first night, and held a third as much of it as the others. The busiest disk then took 2,190 reads and 110 writes.
One run without the plan gave 950, which we nearly believed: the scrub had filled the page cache while we waited.

A second set of machines, with the code as it was kept, held their shards more evenly. Fresh storms gave 1,388, 1,412 and 1,575, and aged ones 773, 836, 836, 819 and 827.
In one at 836 every disk took 1,850 to 1,930 reads. The index was never asked, and a critical restore took 1.6 s. With both sites' disks capped, each night of all 32 images took 2.4 s.

## Memory
Early chunks were first copied out of their replies, which stayed until their own step was done. An aged image then took up to 340 MB. Now a reply that holds
early chunks is copied and given back at once, a pack that merely runs on into the next step is read twice, and workers and early chunks share one bound: 263 to 290 MB.

## Critical restores
The review proposed to drop the cell-wide hold, and leave it to the gateways' priority gate (f3d3498, taken back in a68c8b3).
On the capped disks two critical restores started a second into a storm of 30, and took 1.5 s alone. On one shared machine, `bench storm` ran 100 servers of 5 MiB, five of them critical.

| | Capped disks: critical, s | Others done first | One machine: others done first, of 95 |
| --- | --- | --- | --- |
| The hold and the gate | 2.2 | 0 | 0, 0, 0, 0 |
| The gate alone | 4.6, 4.4 | 0 | |
| The gate, and turns at each disk | 2.4, 3.0 | 0 | 75, 57, 84, 76 |

The gate ranks reads that then meet as equals in a disk's queue. So each disk now takes eight ordinary requests at a time, and a critical one needs no turn.
That is what helps a long critical restore, since the hold lasts five seconds and then a quarter of the time. It cannot help where processors are the limit, so the hold stays too.
