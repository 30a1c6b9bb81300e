# Chunk size, cutting and compression

## The problem

Small chunks find more duplicates, and large ones compress better and need less index. The goals pull both ways:
one copy within 10% of the best peer's after a first backup (restic: 300 MiB for 58,000 real files, 962 MiB for a
2 GiB image), and under a quarter of its growth (578 MiB) when 3% of the image's pages change.

## Measurements

The real cutter and sealer over the Go installation and `/usr/share` (58,165 files), and over the image before and
after its edits. MiB of sealed, distinct data chunks, without trees. The machine was shared and heavily loaded, so
the times are user CPU seconds for sealing, from one run.

| Average | Files (limit 330) | Image (limit 1,058) | Growth (limit 144) | Image's chunks |
| --- | --- | --- | --- | --- |
| 16 KiB | 311 | 1,050 | 43 | 123,519 |
| 32 KiB | 307 | 1,033 | 56 | 61,971 |
| **64 KiB** | 306 | 1,019 | 80 | 31,005 |
| 128 KiB | 303 | 1,005 | 117 | 15,371 |
| 256 KiB | 301 | 993 | 184 | 7,548 |

Sealing the image took 5.8 to 6.6 s at every size, so size does not buy speed there. 128 KiB also passes, but its
growth is 81% of the limit. 64 KiB has room on both sides, at half the chunks of our first guess, 32 KiB.

| At 64 KiB, two runs | Files | CPU | Image | CPU | 64 MiB of base64 |
| --- | --- | --- | --- | --- | --- |
| **zstd fastest, entropy-coding all literals, random chunks skipped** | 306 | 3.7, 3.6 | 1,019 | 6.4, 6.8 | 48 |
| The same without the skip | 306 | 4.2, 4.3 | 1,019 | 7.1, 6.9 | 48 |
| zstd fastest as the library sets it | 308 | 4.0, 4.1 | 1,020 | 6.3, 6.7 | 64 |
| zstd default | 295 | 5.8, 6.9 | 1,001 | 10.3, 10.9 | 48 |

The default level costs 60 to 90% more for 2 to 4%. As the library sets it, the fastest level stores a block
raw unless it has repeats, so base64 does not shrink at all. Our own test for random bytes pays for turning that off.

**A wrong guess:** we expected skipping random chunks to save a third of the image's time, since a third of it is
random. It saves a tenth at most, because zstd gives up on such a chunk quickly by itself. It matters more at
1 KiB, where sealing a random chunk takes 1.4 µs against 8.9 µs for text. The test counts equal pairs among
1,024 sampled bytes. A chunk that repeats one random block can fool it, which costs only space.

A small tree's root is mostly keys, but has enough names to pass the test. Compressing roots took 0.7 of the 1.9 s
that the clients of a night at a fifth of full size spent sealing, so roots under 16 KiB are stored raw.

## Why not go-cdc

Its FastCDC has masks only up to 64 KiB, and gives fixed-size chunks above that. It also reads through a `Peeker`,
and we need to cut a slice from any offset. The loop is 25 lines. With a minimum of half the average, half the
bytes are never hashed: 3.4 GB/s a core at 1 KiB and 4.9 GB/s at 64 KiB, against 1.8 GB/s measured earlier for
go-cdc, whose minimum is a quarter. We use one threshold, without FastCDC's two masks, and did not compare their
deduplication.

## Cutting one file on every core

A cut depends on the one before it, through the minimum size. Each 3 MiB block is cut from its own start, as a
guess. When the block before hands over its unfinished chunk, the block is cut again from there until a cut lands
on a guess. From then on the guesses are exactly the serial cuts. Only that join is serial. Long runs of one
byte never land on a guess, and are cut serially at one core's speed. The alternative, finding every candidate
first and choosing afterwards, has no such case but hashes all the bytes, not half. It was not built.

## Allocations that remain

Each chunk has its own AES key, and the standard library allocates 1,280 bytes in two objects for a key schedule.
It has no way to reuse one. One key for the whole cluster would avoid that, but erasure depends on chunk keys
being found only in trees.
