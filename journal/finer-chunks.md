# Finer chunks where edits recur

A write of 4 KiB costs a whole chunk of about 64 KiB. The aim was that a night of a database or an image should store and send a third of that, with no setting.
**A trial reached 0.34 for an image and 0.57 for PostgreSQL. It is not in the product.** Its code is in 5192324a. Deltas against the parent, the other design, were not built.

## The trial

The usual cuts stay where they are. A chunk that the parent lacks is cut again, 8 or 16 times finer, unless nothing old follows it in its block. Each fine chunk is then looked for in the parent.
So the first edit of a chunk costs what it did, and later ones cost less. No format changes, nothing is remembered between backups, and erasure is as strong as before.

Three clusters of 16 nodes took the same 150 nights. The database was `pgbench -i -s 15` without its WAL, with 500 transactions a night. The image was 128 MiB of random bytes, with 100 writes of 4 KiB a night at even odds.
Each ran once, and each last night was restored and compared.

| MB sent in a night | As it is | 8 times finer | 16 times finer |
| --- | --- | --- | --- |
| Database, nights 1 to 5 | 6.61 | 5.47 | 6.39 |
| Database, nights 121 to 150 | 2.82 | 1.82 | 2.65 |
| Database, all 150 | 4.03 | **2.29** | 2.99 |
| Image, nights 1 to 5 | 8.67 | 7.75 | 7.76 |
| Image, nights 121 to 150 | 8.89 | 2.32 | 2.28 |
| Image, all 150 | 8.71 | **2.93** | 2.96 |
| Chunks in the end, of both | 124,000 | 224,000 | 318,000 |
| Restoring the database, s | 0.66, 1.25, 1.72 | 0.84, 1.43, 2.08 | 1.39, 1.15, 2.66 |
| Restoring the image, s | 0.67, 0.51, 0.48 | 0.71, 0.56, 0.62 | 0.97, 0.84, 0.70 |

The restores ran on four busy cores with warm caches. On disks that seek, the scattered small chunks would cost far more.

Cutting finer than 8 times gains nothing. The likely reason is the tree: each chunk takes about 36 bytes in its file's list, and scattered edits rewrite nearly all of that list every night.
For the image that is about 0.6 MB at 8 times, by arithmetic. Smaller nodes for such lists should be tried first.

## Why it is not in the product

How a file is cut would depend on its history. Several things take equal bytes to be cut alike:

- `diff` goes by the chunks' keys, and would call such files modified.
- Hard links without a change time are matched by their keys, and a case finds a copy of a file by its first chunk.
- A renamed file, a second source or a backup without its parent would store all the edited stretches again.

The trial also cuts and hashes every such stretch twice each night, whether it has changed or not. That CPU was not measured.
