# A night of large machines

`bench night --real` backs up 64 file servers, disk images and dumps, 16 GiB in all, for 30 nights. Its files are generated as they are
read, by copying pages from 64 MiB of text, so the benchmark needs no source on disk. Unless they say otherwise, figures are from
one idle 32-core AMD EPYC machine with 16 nodes on one virtual disk, and "before" is 2c308be.

## The first night did not finish

With all 64 at once, 2c308be failed after 80 s as overloaded, having written 52 GB for 26. Each gateway took 192 MiB of puts, which is more
than the disks' queues hold in all. A pack that one disk refused had been written to eleven others, and was then sent again.

Large puts now wait at the gateway before any work is done on them. The earlier code is timed with `--first-at-once 8`.

## Packs that follow the new bytes

One buffer used to carry 3 MiB of source from the read to the put, however little of it was new. Now a batch gives its buffer up as
soon as its new chunks are copied out. They are gathered once to fill a query, and those that the cluster lacks again to fill a put.
One gathering would have been simpler, but a query's hits would then shrink the pack.

The tree is written in order and needs refs, so it can wait for a put that only more reading will fill. We considered having it ask for a flush
when it is stuck, but a tree that is merely the slowest stage looks the same. The walk instead flushes each time that it has added half of
what may wait, which is about 10 GiB of a large file. We had not expected to need a clock, but a stream that pauses kept 7 MiB
unsent for as long as it paused, and two tests of interruptions said so.

A long file's entry needs the refs of its lists of extents. Entries now wait behind it, up to 8 MiB of them, and share one flush.

| On a shared machine, one run each | Before | After |
| --- | --- | --- |
| A 20 GiB stream with 3 MiB new: packs; client's peak | 6,765; 252 MiB | 4; 259 MiB |
| The same at 200 GiB | 67,884; 501 MiB (measured earlier) | 21; 261 MiB |
| A million 1 KiB chunks: client's CPU; peak | 4.0 s; 224 MiB | 4.9 s; 214 MiB |
| Ten million | 92 s; 931 MiB | 29 s; 253 MiB |
| 10 changed long files over an 80 ms link, against short ones | 2.6 times as long | 1.0 |
| 100 | 13.0 | 1.0 |
| Mean pack of 8 files of 96 MiB, 13% of chunks changed | 511 KiB | 2,373 KiB |
| With 2% | 309 KiB | 782 KiB |

The last row misses 2 MiB. Each of those backups makes one pack of 2.3 MiB, and then two of a few KiB: one for its lists of extents and one for
its root, each of which needs the refs of the one before. The real night makes 230 packs of 1.7 MiB for the same reason, where it made 1,100 of 370 KiB.
Merging then leaves 5,718 packs of 3.2 MiB after 30 nights, for 38,863 of 490 KiB.

## Hashing without scanning

After a chunk that the parent has, the next is hashed at the length of the parent's next (RapidCDC). If the key matches, the bytes are the same,
and so a scan would have found no earlier end. The last 64 bytes show whether it would have ended there, since the old chunk may have been cut by the end of
its file. So the cuts are exactly a plain scan's. Scanning fell from 7.0 to 0.7 processor seconds a night.

## The window: missed

The aim was a third. One run of 30 nights each:

| | Before | After |
| --- | --- | --- |
| The median night, s | 2.3 | 1.5 |
| The fastest night, s | 1.95 | 1.40 |
| Night 30, s | 2.25 | 3.51 |
| Night 28's CPU, nodes + clients, s | 22.9 + 27.1 | 14.7 + 20.6 |
| The first night, s | 20.5, eight at once | 36.0, all at once |
| Its CPU, nodes + clients, s | 378 + 113 | 213 + 103 |

Nine of the later code's nights took 2.9 to 4.2 s, in three stretches, and night 30 was one. They used no more CPU than the others, and the earlier code had
such stretches too. We suspect the virtual disk, or merging, which wrote 2.6 GiB in all. It was not traced, and nor was the first night's time.

A third is 0.75 s, or 24 processor seconds with no core ever idle. The clients' SHA-256 alone takes 10.4, and copying the source 5.2. With
sealing (3), the gateways' check (2) and storing three times the new bytes, the floor is about 27, and a backup ends with three trips over the link in series.

A second design skips SHA-256 for bytes that the client has seen: it keeps a GMAC of each chunk, which is several times as fast. A trial
with those in a table in memory is a bound on it. At 0.3 of full size, on a shared machine, the clients' CPU fell from 6.0 to 3.6 s and the window from
0.77 to 0.57 s. That would make about 1.1 s at full size, which still misses. It was not kept: a backup would trust a file in the client's cache to say
that data is unchanged, and at 1 GiB/s a core a real machine already waits for its disk.

## Small backups beside large ones: missed

The aim was 0.5 s for the slowest small backup beside 48 large first ones, with all on 8 cores. Alone, one takes 0.1 s. These had 48 MiB each, on 8 cores of a
machine that did other work too, so single runs differ by half. "Under way" is what each node works on at once.

| | Median, s | Slowest, s |
| --- | --- | --- |
| Before | 1.10 | 2.39 |
| 32 MiB under way; clients start at 24 MiB and send less while puts are slow | 0.62, 0.99 | 1.72, 1.98 |
| 8 MiB (kept, as 4 MiB for each of a node's threads) | 0.74, 0.90 | 2.83, 2.24 |
| 4 MiB, and clients that read two batches at a time | 0.44, 0.58 | 1.25, 1.36 |
| The large clients on other cores: 32 MiB | 0.44 | 4.83 |
| ... 8 MiB | 0.47 | 0.99 |
| ... 4 MiB | 0.37 | 1.02 |
| 8 MiB, and the large clients under `nice -n 19` | 0.27 | 0.85 |

The node's limit decides it when clients have machines of their own, as real ones do. On shared cores their threads stand in the kernel's queue in front of
every step of a small backup, and nothing that we tried brought the slowest under 0.85 s. One put at a time was not kept: over a link of 80 ms it would hold
a node to about 40 MB/s.
