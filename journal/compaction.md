# Compaction that follows the dead bytes, and merging

This replaces two choices in [the shard store](shard-store.md): that segments are only ever rewritten, and that small packs stay as they are.

## The problem

One night's scattered change leaves a few dead chunks in every segment. The deadline then had each node rewrite its whole disk: 2,998 MiB of 3,045
to free 38, as often as every 42 hours. And at constant stored bytes, packs grew fourfold in 90 nights.

## Rewriting, punching and zeroing

96 files of 16 MiB, 64 at once, each synced, on ext4 on a shared machine. Holes are 15,000 bytes, or 12,288 when aligned. Two runs:

| | Seconds | Processor seconds |
| --- | --- | --- |
| Copy what lives and remove the file | 0.78, 0.99 | 9.1, 7.8 |
| Punch 10 holes in each | 0.09, 0.17 | 0.46, 0.46 |
| Zero 10 | 0.05, 0.04 | 0.20, 0.13 |
| Punch 80 | 1.30, 2.06 | 3.4, 4.0 |
| Punch 80, aligned to pages | 0.60, 0.77 | 1.4, 1.4 |
| Zero 80 | 0.43, 0.41 | 1.2, 2.0 |

Punching was the first plan, since it gives the space back. At the density that a night leaves it is slower than copying, it needs one file system call that
not every system has, and a piece under a page frees nothing. So bytes are zeroed, and space comes back only by rewriting, at a third dead.
Zeroing and copying cost the same at about 170 holes a file, which is where `gc --wait` changes from one to the other.

A table holds each chunk's ID, so it has to be wiped too, and it has one checksum. All six nodes wipe a pack at about the same time, and one power cut could tear
all six tables. Hence the journal: one more file and two more syncs for 16 segments.

| Option for the table | Why not |
| --- | --- |
| Leave it | The ID lets a holder of the cluster's secret confirm that a known file was stored. |
| Choose filler that keeps the checksum | The filler is a fingerprint of what it replaced, and an entry can still straddle two sectors. |
| Append a new table to the segment | Every later read of that shard takes another seek. |

## Which bytes are due

Wiping all dead bytes by the deadline would have needed no bookkeeping, and meets the target in bytes. By arithmetic it fails on disks that seek: 35 holes in a segment,
each with two partial pages to read and write, are 140 requests, or 0.7 s at 200 a second. Copying the segment takes 0.2 s. Expiry happens every night and erasure seldom, so they had to be told apart.

The first idea was to mark what erased backups reach, and let the rest wait. That leaves for years the second copy of an erased chunk that lost a race, and all that an older
release erased. So the rule is the other way round. A slot may wait only if no erased backup reached it *and* an expired one accounts for its death. Whatever is unknown is due: old packs, packs copied from
the twin, and those of a cell that lost the end of its log. Judging at condemnation was wrong, since a cycle condemns most packs that are being written. It is judged at reclaiming, so a removed
backup's refset now stays for three cycles.

One gap remains. If a cell's catalog is destroyed within a cycle of an erasure, other cells never hear of it. The erased backup's own chunks are still due. Those that it shared
with backups that later expire may wait.

## Merging

Refs never change, so a merged pack's members keep their records, and lose their shards. That was the reason for not building it before: the directory does not shrink. But a record is about 60 bytes on disk,
where a pack's shards cost 600 bytes of memory, six lines in segments and four reads.

| Option | Why not |
| --- | --- |
| Move small packs to the same nodes, side by side | Nothing else would have to change, but it saves neither memory nor requests. |
| Merge at both sites alike | It needs a decision across the link. Instead, repair asks the twin by the members' refs. |
| Translate refs in each reader | There are six. Translating in the one fetch that they share also lets members share a read. |

Merging by age alone would mix a night's sources, and a restore would read as often as before. So packs are ordered by the source whose newest backup reaches them.

Packs under 1 MiB are merged. At 2 MiB, a pack that is just under would cost a copy and a third of a segment's rewrite, to halve one count.

## Measured

| What | Before | After |
| --- | --- | --- |
| One night of a 300 MiB file expires, then one is erased, 1% of chunks each; routine cleanup | The whole store is rewritten | 0.01 MiB of growth in files to reclaim 10 and 11 MiB. Zeroing writes at most what was reclaimed, and tables |
| A store that 2c308be wrote, four sources, 4 and 40 nights: packs before and after the upgrade | 95 and 726 | 50 and 74, for 137 and 250 MiB |
| `bench night --real --scale 0.3`, 30 nights, on an idle 32-core machine | | 2.6 GiB written, merges included, for about 1.75 GiB reclaimed. 1,986 packs for 5.6 GiB |
| The same at `--scale 0.06` | | 3.1 GiB written for about 0.45 GiB reclaimed. 494 packs for 1.1 GiB |

The aim was four bytes written for each byte freed. Against the bytes reclaimed, with parity at both sites, the larger run is at 1.5. Against the space that came back
it is at 10, since only 265 MiB did: after 30 nights a tenth of the store is dead, and hardly a segment a third. Nearly all of the writing is merges, each of which copies a small pack once and frees nothing. So the ratio
follows the share of new bytes that arrive in small packs, which is all of them in the smaller run. A budget that ties merges to freed bytes would hold the ratio, but a store that only grows would then never merge. The full size was not run.

## Merging no more than is needed

At full size the 30 nights wrote 2.6 GiB and freed 501 MiB, or 5.3 to 1, and ended with packs of 3.2 MiB where the aim was 2. So merging did more than was asked. Most of its bytes were in packs just under
1 MiB. Their old shards lie among full ones, in segments that do not get a third dead, so the copy took space and gave none back.

Now only packs under 128 KiB are always merged. Others are while the cell's mean is under 2.5 MiB, lightest first. A budget of freed bytes would not have held the mean in a store that only grows.

A smaller `--scale` makes smaller packs, and so is no guide. These runs have every tenth machine at its full size instead, which gave the full run's ratio.

| Seven machines, 30 nights | Written | Freed | Ratio | Mean pack |
| --- | --- | --- | --- | --- |
| Merge all under 1 MiB | 273 MiB | 53 MiB | 5.2 | 3.4 MiB |
| Merge for the mean | 88 MiB | 58 MiB | 1.5 | 2.8 MiB |
| The same, once a backup's tree goes in the pack of its last chunks | 14 MiB | 0.3 MiB | See below | 3.0 MiB |

In the last run there was nothing to merge, and no segment became a third dead. Its 14 MiB are not compaction's. The benchmark takes all growth of the files beyond three times the sealed bytes for rewriting,
and shards' tables are 0.2% more: the first night alone shows 5.8 MiB, and every later one the same share. So about a tenth of the store is dead after 30 nights and waits, and the deadline's wipe will write it once.

Restores from slow disks were not measured again. A source whose nights bring 128 KiB to 1 MiB each now keeps a pack for each night, unless most of the cell is like it.

## Reclaiming beside other tools

Erasing the first backup of a 2 GiB image with 3% of its pages changed, then `gc --wait`, with a last `sync`. Alternating runs on an idle 32-core machine:

| | Seconds |
| --- | --- |
| Rewrite every segment with a dead byte (2c308be) | 1.33, 1.67, 1.47 |
| Rewrite those that are a sixteenth dead, and zero the rest | 0.72, 0.81, 0.74 |

Kopia took 0.70 to 0.80 s in earlier runs, and could not be run beside these. So this is about level with it, and misses the aim of half its time. In a run of half the size, a third of the segments were rewritten and three
quarters of the dead space came back. Zeroing alone would give none back, and by the first table would still take 0.4 s for 80 holes in each of half as many files. Punching is slower than either.

A later trace of a run of 0.90 s shows where the time goes. The erasure took 0.04 s, the two cycles and the trim 0.03 to 0.07 s, and the rest was the disk: 53 of 201 segments were rewritten, which is 754 MB,
while the others were wiped beside them. The wipes ended last. With nothing to reclaim, the two commands take 0.08 s. So the floor is that, and the 0.4 s of zeroing in the first table, against an aim of 0.35 s.
Sixteen nodes share one disk here, and each erased byte is on it three times. Borg took 3.7 s and restic 9.9 s in the earlier runs, so the aim is met against those two.

## In the nightly window

`bench night` on an idle 32-core machine, seeds 91 and 92: night 5 took 6.94 and 6.14 s with erasures and cleanup, and 5.32 and 5.24 s without. That is 30% and 17%, against an aim of 10%. The slowest backups took 734 and 570 ms, so nothing stalled.

In a profile at four tenths of the size, on an overloaded machine, all of cleanup was 4.3% of the nodes' processor time: 0.9 for wiping, 0.6 each for rewriting, marking and planning merges. The first two and the last had run out of patience,
since that window was long. They now wait longer than a window lasts. With chunks of 1 KiB a wipe also dirtied a quarter of a file's pages one by one, so `gc --wait` copies those files instead.

## The exact rules

A node keeps shards in files of about 16 MiB, or a 256th of a disk under 4 GiB. It gets rid of dead bytes in two ways. *Rewriting* a file gives their space back.
*Wiping* overwrites them with zeros where they are, which costs far less when they are few, and leaves the space for a later rewrite.

| When | Rewritten | Wiped |
| --- | --- | --- |
| All the time | Files that are a third dead | |
| Within the compaction deadline | The same | In the other files, every dead chunk that did not merely expire. After an erasure or a redaction, also all that had expired by then |
| `gc --wait`; or after a case has closed, from the next cleanup interval | Files that are a sixteenth dead, or whose dead chunks are [too scattered](waiting-for-cleanup.md) | All other dead chunks |
| The disk has under 4 MiB of room; or it is nearly full, on `gc --wait` | Every file with dead space | |

The deadline covers every chunk that an erased or redacted backup reached, from when the last backup that uses it goes. It also covers
what no backup ever reached. A chunk that only expired backups reached may stay until its file is rewritten, or until the next erasure, which may
be of the same content. Their keys are gone, so nothing can open it. Of a wiped chunk only its length stays.

After a cleanup cycle, each cell merges its packs of under 128 KiB into packs of up to about 4 MiB, whether they began small or have been thinned.
While its packs average under 2.5 MiB, it also merges the smallest of those under 1 MiB. It puts
together those that one source's newest backup uses, if the cell keeps that source's records. So `packs` in `status` follows the bytes stored,
and may differ between the sites. Refs do not change. Merging gives way to clients, and stops while the disks are nearly full. It also waits for a week after more than two of a cell's nodes have lost shards, since they may be running on the wrong disks.
A pack that was merged keeps a record of about 60 bytes in the directory for as long as any of its chunks lives.
