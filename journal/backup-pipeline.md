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

## The exact rules

[The manual](../docs/backup-reference.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Failures and interruptions

When a node fails, a backup carries on through the others. It waits out larger failures:

| Failure | The backup waits |
| --- | --- |
| The whole cluster fails. | 10 seconds plus a quarter of the time that it has run, up to 5 minutes |
| Nodes are busy, or accept connections and say nothing. | [At least a minute](../docs/client.md#failover) |
| A step fails, while the sites are in touch and at most two nodes of its cell are down at each. | 5 minutes, and up to 3 more for the last try |
| The link between the sites is cut, after it has stored anything or run for 5 seconds. | 5 minutes |
| This machine [loses its network](../docs/laptops.md#sleep-and-a-change-of-network) during a large backup. | 5 minutes |
| The disks or the link cannot keep up with a large backup. | As long as the nodes are storing data |

A backup that begins during a cut, or finds the other site's nodes stopped, exits 5. With [`--park`](../docs/site-away.md) it goes on at once.

A backup of paths or of a file carries on if the terminal is lost, but one of [a command or a pipe](../docs/backup.md#streams) fails.
Closed or full output stops no backup, and does not change its exit code. If nobody reads standard error for 5 seconds, lines are dropped. With `--json`, do read standard output, or the command may never exit.

The cluster keeps the chunks of an interrupted backup for 7 days, unless cleanup [needs the space sooner](../docs/cleanup.md#interrupted-backups). A client that was killed, cut off or put to sleep may send its last minute's work again.

### Memory and traffic

The command stays under 300 MB of memory for a million files, or for a stream of any length. A Go program gets the same with `GOMEMLIMIT=230MiB`. Losing the client's [cache](../docs/client.md#the-cache) loses no data.

A large backup sends only the chunks that the cluster lacks. A [small backup](../docs/architecture.md#a-small-backup) sends all of its changed chunks without asking.

### Many backups of one source at once

While the nodes are busy, a source's large backups and streams [take turns](sources-take-turns.md) to begin sending, so that they slow other sources less. None waits for over a minute. Small backups and S3 objects take no turns.

### The result in JSON

| Field | Meaning |
| --- | --- |
| `id` | The backup's ID. It is null in a dry run. |
| `state` | `committed`, or `parked` after exit 9. |
| `logical_bytes` | The sum of the regular files' sizes. |
| `read_bytes` | The content that was read, without holes or readings that only check another. |
| `new_bytes` | The plain size of the chunks that the cluster lacked, with those of the file list. |
| `sent_bytes` | The size of all chunks that were sent, once compressed and encrypted. |
| `files`, `folders` | How many entries were saved. `files` counts all that are not folders. |

### Streams

The backup is saved only if the command exits 0, and no file or device on standard input was written or cut short meanwhile. Otherwise it exits 1.
For several programs, write `-- bash -o pipefail -c 'dump | filter'`, so that the exit status speaks for all of them.

**A pipe or socket is refused with exit 2,** as in `dump | lockvault backup`, because it ends in the same way whether its writer finished or died. The message shows the same command line with `--`.
`--trust-pipe` or `LOCKVAULT_TRUST_PIPE=1` accepts one. Then you must check the writer yourself, and erase the backup if it failed.

The command after `--` may not read a pipe either. One that ignores its input, such as `pg_dump`, is not affected. Add `</dev/null` for those that read input which they do not need, such as `ssh` and `docker exec -i`. A here-document may be a pipe, so put its text in a file.

Losing the terminal fails the backup of a command or a pipe with exit 1, even under `nohup`, since it may have killed a writer unseen. Start long jobs with `setsid`, cron or systemd.

A stream is read steadily into up to 48 MiB of memory, even while the cluster is slow or briefly away, so a database does not drop its dump as idle.

### Databases and disks that are edited in place

There is nothing to set. The first edit of a chunk of a large file, stream or image stores the whole chunk again, as fragments of 8 KiB. Later edits store only the fragments that they touch.
Erasing the older backups still erases the overwritten bytes.

Such a file takes more entries in the index, and [restores more slowly](figures-before-0.8.0.md#small-edits) as it ages. An edit that rewrites whole pages can cost whole chunks again, which is a [known issue](../docs/known-issues.md). These are always stored in whole chunks:

- Files of up to 3 MiB, S3 objects, and streams that are saved with `--once`.
- Data that has moved within its file, as in most dumps, and files that are mostly rewritten in long runs.
- Everything in a cluster whose chunk size is under 32 KiB. A fragment is an eighth of the chunk size.
