# Busy disks

## The problem

A node's log shares its disk with the shards, and a disk serves its queue in order. One group of 8 MB of shards, or 128 reads, held a sync of the log for over 20 s on a slow disk.
The cell then lost its leader, nodes ended themselves as hung, and the shards' own 20 s ran out ([P23](bugs/P23-slow-disks-finished-nothing.md), [LI9](bugs/LI9-restores-fail-on-busy-disks.md)).
P23's page has three earlier tries. Each mended one of these, and failed by another.

## The design

1. **Steps.** Shards are read and written in steps, and `pace.Window` gives the disk no more of them than it finishes in about a second for reads, and in a few for writes. A fast disk takes a whole group in one step, as before.
2. **The log goes first.** After a step of over 0.1 s, the next waits for a write of the log or a pulse that is late, for 5 s at most. A sync is several requests in a row, and only the first now meets a queue.
3. **No deadline while the disk advances.** A caller whose shard is 20 s late asks its holder whether the disk has finished such work in that time, and is stuck on none. If so, it waits on, for up to half an hour. A disk that hangs is given up as soon as before.

The pulse keeps its 40 s. Excusing it while other work ends was rejected: cached reads end on a hung disk too, and the keys may be on another.

## Telling a late disk from a slow one

The first steps were undone because they never grew on a disk whose every sync takes a second. Now, if even the least window is late, its time counts as the disk's own delay.

| Wrong guess | How it showed | Now |
| --- | --- | --- |
| Shrink and grow in proportion | With syncs of 1.5 s, three shards of 2 MiB took 18 syncs, and the window was still short | A second late round cuts it to a quarter. It quadruples while the time does not grow with it |
| A late round at the least window shows the delay | Eight reads that had been let in earlier were still running, so their queue was taken for the disk's. The log waited 5 s | Only a round that kept within the window counts |
| The delay corrects itself | A full window hides that the disk has recovered | Such a window is cut once in 32 rounds |
| Each of several requests may take its share of the window | They come one by one, and took 16, 8, 5 and 4 of 16 | None takes more than is left |

Reads of under 0.5 ms each come from memory, and do not widen the window. Otherwise a storm's first, cached reads would open it for the rest.

## Figures

Each is one run of real processes on busy cores, with ext4 on loop devices that `qemu-storage-daemon` throttled.

That rig makes each sync dear: at 0.3 MB/s a disk that was always busy wrote only 0.1.

| Disks and load | Build | Outcome |
| --- | --- | --- |
| 2 requests a second, 32 restores | Before | 6 exited 5, and the rest took 92 s |
| | After, twice | All were right, after 142 and 131 s |
| 0.3 MB/s, 30 backups of 4 MiB | Before | All were saved in 422 s, and `status` was degraded in four looks of eight |
| | Steps of 2 s and 256 KiB at least | All were saved in 355 s, and `status` stayed healthy |
| 0.3 MB/s, 30 of 8 MiB | Steps of 0.4 s and 64 KiB at least | None failed, but only 3 were saved in 560 s. The syncs took most of the disk's time, so this was not kept |
| 0.1 MB/s, 30 of 4 MiB | Before | All exited 5 within 176 s, and nodes ended themselves |
| | Steps of 0.4 s and 64 KiB at least, three runs of 560 s | 0, 2 and 3 exited 5, and 6, 4 and 3 were saved. No node ended itself |
| 0.1 MB/s, 30 of 1 MiB | Steps of 2 s and 256 KiB at least | **20 exited 5, and at least three nodes ended themselves** |

Last, steps of 2 s were compared with two floors, side by side for 215 s. No backup failed in that time. The lower floor was kept, and has not been run to the end.

| Least and first step | 0.3 MB/s, 30 of 4 MiB | 0.1 MB/s, 30 of 1 MiB |
| --- | --- | --- |
| 256 KiB and 1 MiB | 10 saved, and degraded once | None saved, and the cell lost its leader |
| 64 KiB and 512 KiB | 13 saved, and healthy | 1 saved, and healthy |

## What is left

- Crowds may still fail on disks of 0.1 MB/s.
- Rewrites of compaction are not stepped. They give way to clients already.
- A disk that turns slow holds the log up for one group, before its window knows.
- If the disk needs over 20 s for the log's own sync, backups still fail.
