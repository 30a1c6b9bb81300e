# Small edits: split chunks, and deltas

A write of 4 KiB cost a whole chunk, which is about 85 KB where a random write lands. The aim was that a night of a database or an image should store and send a third of that with no setting, or an eighth with deltas.
**Split chunks are in the product. Over 150 nights they took 0.31 of the bytes for a database's tables, 0.39 with its WAL, and 0.25 for an image.** Deltas took 0.21, 0.31 and 0.25, and stay in the history.

## The designs

| Design | Verdict |
| --- | --- |
| Smaller chunks for everything | An earlier study found that 16 KiB stores 2.3 times less of a database. But it makes four times the index entries for all data, and up to 10% more first backup. |
| Cut edited chunks again by content, and list the fine chunks in the file (5192324a) | It sent 0.57 for the database and 0.34 for the image. It was removed, since a file's list then depended on its history, and `diff` called equal files modified. |
| **Split an edited chunk into fragments, and keep its usual key in the list** | Kept. |
| Seal each 4 KiB of every chunk under a key of its own, and let a later backup use some of them | Even the first edit would be cheap. But the overwritten bytes could never be wiped, and all data would compress worse. Not built. |
| Deltas against the parent (d21db0e7) | Removed. See [below](#deltas). |

## Split chunks

The file is cut and its chunks are named as always. A chunk that both the parent and the cluster lack, and that begins and ends where one of the parent's does, was edited in place.
If a third of its file's changed chunks are like that, it is stored as fragments, and a small node lists them. When it is edited again, the index finds the fragments that have not changed. So the first edit costs what it did, and later ones 8 KiB.

These are the differences from the first trial:

- **The whole chunk's key stays in the file's list.** So `diff`, `--once` and a case's fingerprints compare what they always did. An unchanged split chunk is hashed once, and its fragments are never read or listed again.
- **Fragments end at multiples of 8 KiB in the file.** A page of any size that is a power of two then fills whole fragments, or lies in one. Cuts by content made a write of 4 KiB cost about 15 KB, by arithmetic.
  The price is that data which has moved, as in a dump, gains nothing. It is not split either.
- **The whole chunk is asked for first.** A hundred machines that install one update still share it.
- **A copy finds the fragments.** A renamed file or a second source asks for the first fragment of each chunk that is lacking. While queries find nothing, two such probes in each query stand for all, so new data costs 1.5% more lookups and no more calls.
  A copy of a 3 GiB file in which nearly every chunk was split sent 4 KB.

Erasure is as strong as before, since a backup reaches only fragments whose every byte it holds. [Guessing](bugs/X3-guessing-content.md) is easier: a guess need cover only 8 KiB of such a file.

Hard links without a change time are matched by the extents in their entries, so a file with several names is never split. Nor is a small file, which would lose its place in a group of small backups.

## 150 nights

`journal/trials/small_edits.py` gave three clusters of 16 nodes the same nights, on three busy cores. The database was `pgbench -i -s 15`, with 500 transactions a night.
The image was 128 MiB of random bytes, with 100 writes of 4 KiB a night at even odds. It ran once. Nights 50, 100 and 150 were restored and compared, and `check` passed.

| MB stored in a night, at one site | Whole (6974e1e0) | Split (ac58065f) | Deltas (d21db0e7) |
| --- | --- | --- | --- |
| Database, nights 1 to 5 | 6.53 | 4.92 | 0.47 |
| Nights 6 to 30 | 6.59 | 1.84 | 0.71 |
| Nights 31 to 60 | 5.64 | 1.46 | 0.99 |
| Nights 121 to 150 | 3.24 | 1.09 | 1.01 |
| All 150 | 4.72 | **1.46** | 1.01 |
| Its WAL, all 150 | 0.63 | 0.63 | 0.62 |
| Image, nights 1 to 5 | 8.98 | 8.42 | 0.57 |
| Nights 6 to 30 | 9.01 | 4.23 | 0.98 |
| Nights 31 to 60 | 8.83 | 2.04 | 1.63 |
| Nights 121 to 150 | 8.81 | 1.25 | 3.26 |
| All 150 | 8.86 | **2.19** | 2.20 |

The sealed bytes that were sent are the same, or 2% fewer for deltas. Each lookup sends 32 bytes more, which is 0.24 MB a night for the split database.

| What it adds | Whole | Split | Deltas |
| --- | --- | --- | --- |
| Index entries in a night: database, image | 597, 112 | 1,483, 338 | 1,186, 232 |
| Index entries in the end | 123,000 | 290,000 | 230,000 |
| Lookups in a night | 593, 110 | 7,420, 1,044 | 643, 134 |
| Nodes' CPU in a night, s | 0.35, 0.25 | 0.65, 0.25 | 0.56, 0.31 |
| Client's CPU in a night, s | 0.51, 0.18 | 0.46, 0.17 | 1.50, 0.33 |
| Restoring the database's last night, s | 0.55, 0.81, 0.55 | 2.10, 1.01, 0.96 | 1.89, 0.92, 1.35 |
| Restoring the image's last night, s | 0.52, 0.45, 0.41 | 0.90, 0.64, 0.67 | 0.95, 0.83, 0.76 |

The restores had warm caches. A wholly split file lies in more packs than a whole one, so on disks that seek it is nearer to [P90](bugs/P90-scattered-restore-misses-the-hour.md). That was not measured.

### What each step gained

| Step | Result |
| --- | --- |
| Split chunks (ebc27f85) | 1.57 MB a night for the database |
| zstd's default level for fragments (ac58065f) | 1.46. A page of the index takes 2,231 bytes instead of 2,893, and one of the table 484 instead of 489. The next level gave 2,224 and 480, in twice the time. |
| A split chunk weighs eight times as much in its node (the same commit) | Nothing here, where each night touches nearly every node. By arithmetic, a lone edit of a large split file rewrites 9 KB of its list instead of 70. |
| `check` remembers lists of fragments (1ea40453) | It had read every list of every backup, and took 31 s. It now takes 10.6 s, against 1.4 without split chunks. |
| Only files whose edits are often small are split (6788d486) | See below. The 150 nights, run again, stored 1.47 MB for the database and 2.16 for the image. |

I had expected that splitting would be harmless where it does not pay. It was not. `bench night --real --scale 0.1` rewrites runs of up to 124 KiB for 30 nights. It ran on three busy cores, in this order:

| | Mean window, s | Nodes' CPU a night, s | MiB sent after the first night | The final restores, s |
| --- | --- | --- | --- | --- |
| Whole | 2.38 | 4.37 | 1,240 | 33.8 |
| Every edit in place is split | 2.95 | 5.31 | 1,204 | 51.2 |
| Whole | 2.56 | 4.34 | 1,230 | 35.8 |
| With the rule of a third | 2.16 | 4.14 | 1,227 | 32.3 |

The last build also had other changes, a cheaper restore among them, so its row does not show the rule's gain alone.
With it, the aged rounds of `bench storm --size 1GB --servers 40` took 2.4, 4.2 and 2.3 s against 3.7, 5.1 and 3.6, and the fresh ones 3.5, 2.9 and 3.4 against 2.4, 2.3 and 2.8. That is too noisy to rank them.

### What bounds the rest

- **Edits must recur.** The first five nights gain a quarter at most, and a large image that is written thinly gains only once its chunks are hit a second time. To gain at once, a backup would have to reach the old chunk, and so the overwritten bytes.
- **The WAL is new data.** No design shrinks it, so the folder as a whole misses the third.
- **Harder compression does not reach it.** With zstd's best level for every chunk and list, the first 30 nights took 2.25 MB for the database instead of 2.37, and 0.73 for the WAL instead of 0.91.
  Over 150 nights that would be 0.35, and the client's CPU rose fourfold.
- **Keys.** In nights 61 to 90 of the first step, the database's 1.35 MB were 0.65 of fragments, 0.42 of their lists, 0.21 of other nodes and 0.07 of whole chunks.
  Its pages compress to 500 bytes, and a list takes 760. Halving the fragments would double the lists.

## Deltas

A changed chunk was stored as a zstd frame whose dictionary is up to four whole chunks at that place in the parent, if that took under half the room. A small node listed the bases and the frame, so the refset and cleanup needed no new rule.
Run it with `TRIAL_DELTAS=1` for nodes and client. Only a restore into a new folder reads such backups, and its frames were not kept out of the index.

Deltas win by far at first, and then decay: each frame carries every edit since its base. After two months the image cost more than with fragments. They missed the eighth in both cases.
An earlier estimate of a factor of 11 had left out the tree, which alone takes about a third of their bytes for the database. Chains would not decay, but a restore would have to read every link.

A base keeps overwritten rows readable after their backups are erased. To ship deltas, the nodes would have to rewrite them after each erasure, and each source would have to accept that delay. That would buy 0.08 for the database's folder, and nothing for the image.

## Rewritten pages

An edit that rewrites whole pages can move the cuts between chunks, and then costs whole chunks again. The second rewrite of 40 pages of 8 KiB stored 4.9 times their bytes, and the seventh 1.5 times.
