# The backup pipeline and its memory

Gathering new chunks into full puts has since replaced the batch as the unit of sending, and the shared buffers below: see [the real night](real-night.md).

## The problem

One engine has to serve two very different jobs. A small backup must cost a few hundred microseconds, because a
night has 52,000. A large one must use every core, and still keep the client under 300 MB.

The unit of work is a batch: up to 3 MiB of files, one buffer, one Query and one Put. A source that fits in one
batch runs on the caller's goroutine with a buffer of its own size. Against a stand-in gateway, the engine takes
about 120 µs for 30 files with two changed. In a night at a fifth of full size, with cold caches on a shared
machine, it took 440 µs a backup, system calls included, of which 160 were zstd.

A large source has a goroutine for each batch. By Little's law its speed is the bytes under way divided by the
time until they are durable, so memory is what limits it.

## Attempts

The first backup of a 2 GiB image. The machine was shared and often at a load of several hundred, so only
CPU time, collections and peak memory are given for these, from one to three runs each.

| | Client CPU, s | Collections | Peak, MiB |
| --- | --- | --- | --- |
| 140 MiB of buffers from a `sync.Pool`, under a 250 MiB memory limit | 18.7, 23.5 | 295 | 285, 266 |
| 104 MiB; sealed bytes moved to a buffer that fits; weak pointers to spare buffers (46d1e73) | 16.8, 16.0 | 65, 68 | 255, 254 |
| The same, and at most 16 MiB of calls encoded but unsent (acfda14), under 230 MiB | 19.9, 20.4, 19.4 | 83, 92, 88 | 246, 244, 250 |
| Buffers of one size that the pipeline keeps; Puts written from them without a copy (dd8e798) | 14.8, 14.4 | 28, 28 | 246, 246 |

What we learnt:

- A `sync.Pool` keeps a spare for each core that no other core can take. With buffers of megabytes on 32 cores,
  that is a large part of the budget.
- Under a memory limit, garbage is dear: the collector runs whenever a few tens of MiB have been allocated.
  Buffers that fit their contents looked thrifty, but came in many sizes and were seldom reused. With the copies
  that the transport made, they were 2.5 GB of garbage for one backup.
- On a slow link, every waiting Put was a second copy in the transport's queue. Bounding that queue worked, but
  not making the copy is simpler and faster, so the bound is gone.

Peaks now: 245 MiB for a 20 GiB stream, and 253 MiB for a million files and the image in one folder. That
folder's sorted names take 68 MB, which the pipeline gives up from its buffers. These hold for the command line,
which sets the memory limit. A program that uses the Go package without one should expect about twice as much.

## What limits a large backup

On a quiet 32-core machine with 16 nodes, three to six runs each:

| | Image, s |
| --- | --- |
| 108 MiB of buffers | 2.43 to 2.66 |
| 400 MiB of buffers | 1.96 to 2.07 |
| 400 MiB, and batches of 7 MiB | 1.87 to 2.15 |
| Writing the same 3 GiB to that disk with `dd`, 16 at once | 1.33 to 1.39 |

Larger batches save the nodes about 5% of their CPU and no time. Client and nodes together use 48 CPU seconds, of
which the client's share is 16, so 32 cores need 1.5 s. Four times the fastest peer that keeps two copies would be
1.57 s. That cannot be had from the client alone.

The memory limit costs a fifth. A sealed batch fills under half of its buffer, and spends most of its time
waiting to be durable. So we let batches move their sealed bytes into the spare room of each other's
buffers, with 116 MiB of them (b2a7e40). The image then took 2.30 to 2.46 s, but the runs that it alternated with
were disturbed, so the only comparison is with the table above, from another sitting. The first backup of 58,000
files went from 1.41 and 1.56 s to between 1.53 and 1.74 s, perhaps because the larger budget leaves the collector
less room. With no clear gain, it was removed.

A second trial, with 108 MiB and in turns on a quiet machine, brought it back (a81b902). The image took 2.06 s against 2.36. The real files
pay for it: 1.24 s against 1.21, and 12.7 s of the client's CPU time against 10.8. The peaks are 250 MB at most, as before.

## Not done

For 1 KiB chunks, over half of zstd's time is in its match finder, probably from cache misses in a 256 KiB table.
A format for small chunks with a smaller table might save 2% of a night's CPU. That did not seem worth a second
compression format that every restore tool would have to read.
