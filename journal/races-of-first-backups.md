# A first night of real trees, and S3's small objects

## The problem

On [the night of real trees](../docs/figures.md#a-night-of-real-trees), a first backup has about 3,700 chunks and 8 MB, which are sealed to 4.5. It cost the nodes 1.29 times what it did in 0.7.0,
against an aim of 0.5 and a floor of 56 ms. Each client spent about two seconds. Nobody had profiled either.

**The nodes' aim is missed: they now spend about 0.9 of what 0.7.0 does.** The client spends 0.4 to 0.45 on freshly written files.

## The client

Most of its time was `sync_file_range`, which [guards against memory maps](reading-the-source.md#memory-maps). The workload's files are seconds old, so each call sent one small write to the disk.
Only a map that exists already can write without moving a file's times, since a new one faults at its first write to a page, dirty or not.
For a fresh file the client asks for a lease anyway, and a map counts as a writer there. So it now writes no pages out if that lease is granted.
Overlays are left as they were, since their lease does not see the file underneath. The kernel writes the pages later in its own large batches, as it would without a backup.

With 16 machines on four busy cores, the client took 836 and 962 ms in 0.7.0, and 348 and 431 now. On files that were written out already, it took 361 to 389, and 309 to 315.

## The nodes

A log of each query and put showed what the counts had hidden. A backup of 8 MB should make one pack or two, and made 3.4.

| Cause | Now |
| --- | --- |
| **The regression.** The chunks that filled no query were offered to the Save, although the backup had outgrown it. They, their leaves and the root then took three more puts, in a row. | The first full batch closes the Save, and opens the upload. |
| Queries began at 3 MiB and puts at 4, and each went to another node, which had to ask the twin about the upload. | A query covers 18 MiB from the start, the last put takes 6, and one node serves the first 12. |
| Like machines all ask before any has sent, so nearly every put lost a race for some chunk. That voided its drafts, which cost two more packs. | While a node sees races, its puts look their chunks up again, leave out what has come, and complete their drafts after the offers. |
| A backup of one batch stored its root in a pack of its own. | The root goes in the last put. |
| Packs have all sizes, so few spare buffers fitted. | A spare serves down to half its size, and a pack's shards share one. In a trial with a third, the nodes allocated 39 MB a backup in place of 49. |

| For each of 32 backups | 0.7.0 | Before | After the first three rows |
| --- | --- | --- | --- |
| Queries | 4.7 | 4.8 | 1.9 |
| Puts | 2.2 | 2.5 | 1.6 |
| Packs | 3.1 | 3.4 | 1.9 |
| `shard.put`, `shard.holds`, `shard.get` | 37, 81, 21 | 41, 78, 16 | 23, 50, 12 |

On 32 machines and four cores the regression was smaller than the noise: 284 and 311 ms against 0.7.0's 295 and 300. So its size there is not shown, only its cause.

| Nodes' CPU, ms a backup, in turn, with the cluster in memory | 0.7.0 | Now | Now, without the second lookup |
| --- | --- | --- | --- |
| 64 machines on four busy cores | 314, 283, 294 | 277, 267, 251 | 291, 238 |
| 128 on 32 cores, before the buffers changed: a cold machine | 327 | 262 | |
| The same, warm | 244 | | 218 |
| The same, while the cores waited over 100 s for their host | 391 | 388 | |

**The second lookup saves no CPU that shows.** It costs about what it saves. It stays since it writes less, with 18 and 19 `shard.put` a backup against 29, and leaves cleanup fewer second copies.

A first version left the drafts out of the index, as a Save's nodes are. The test of converging copies failed: lists of a long file's chunks are shared between sources.

### What bounds it

I had expected calls to be the larger half. On 32 cores a backup now makes about 230, and still costs over 200 ms. This is one profile of 64 machines, beside 0.7.0.

| ms a backup | 0.7.0 | Now | What is left |
| --- | --- | --- | --- |
| Calls, sockets, handshakes and the scheduler | 98 | 82 | |
| The index | 31 | 34 | 9 µs a chunk: two hubs, four owners, and now their journals |
| R1 | 28 | 28 | Over half is zstd, which builds a table for each small chunk |
| Touching new memory, and the collector | 32 | 33 | Mostly once for each node, as its heap grows |
| TLS, coding and copying | 35 | 32 | |
| Writing and asking for shards | 19 | 17 | |
| Raft and its log | 22 | 16 | |

The floor counts 7 ms for each MB and nothing for a chunk. The index and R1 alone exceed it at this size of chunk, and no item is over a third.

| Not built | Why |
| --- | --- |
| A Save of up to 8 MiB | It would share the rest of the calls, but bring all bytes through the entry nodes, ahead of small backups. Two fifths of this night's bytes are in larger machines anyway, by an estimate. |
| A commit that reads no shard | It makes 6 to 8 reads, and the survey with them is about 2%. The nodes are in memory only at the node that took the last put, and commits meet at another. |
| Claiming a young rival without asking its shards | It would save about 14 calls. But a backup would then go on choosing a pack that had just become unreadable. |
| Huge pages for a node's whole heap | Page faults are about a tenth of this short night, and next to nothing of a real one. |

## S3

Objects of 0.5 to 2 MiB had the worst gap of all inputs that were timed: they took an upload each, and cost over three times what one of 200 KB did. They now go in a Save, as files of that size do.
These are the nodes' CPU seconds in two runs each, in turn, on four busy cores with 20 ms between the sites. The client was boto3.

| | 0.7.0 | Now |
| --- | --- | --- |
| 100 objects of 700 KB, 16 at once | 4.7, 5.2 | 2.4, 2.7 |
| 60 of 1.5 MB | 3.8, 4.1 | 2.2, 2.3 |
| 40 of 3 MB | 3.4, 3.7 | 3.3, 3.4 |
| 160 MiB in one put | 2.9, 2.6 | 2.4, 2.4 |
| The same in parts of 8 MiB, ten at once | 5.0, 5.1 | 4.6, 4.0 |

**Parts miss their aim of 1.2 times one put. They cost 1.8 times, as before.** A part now makes three packs in place of 4.5, since a completion's seams share puts and its parts share queries.
It still has its own upload, key, commit, lease and erasure, which come to about 95 ms.

I sent the parts' commits to the entry node, where uploads' commits form groups. They shared nothing: ten parts in a closed loop arrive further apart than a commit lasts, and the further node cost a log entry. That was taken out.
Holding commits back would slow the client by as much as it saves the nodes. To do better, a part must stop being a backup: one record for the upload, to which each part adds its refs.

Small streams are the next gap. Forty at once cost the nodes 1.2 s, against 0.5 for forty folders, since a stream cannot be read again and so takes no Save.
Streams of 1 KB to 160 MB, 2 GB of zeros, and 20,000 tiny files, showed no other step. They were timed through the command line, which is a thin layer over the Go client.

## Beside restic

The aim is four times the speed of restic 0.18.1 writing two repositories. **It is missed, and nothing here made a large first backup faster.** This is one small run on four busy cores, which all 16 nodes shared.

| Times as fast as restic | First backup | Unchanged | 3% changed | Restore | Erase and reclaim |
| --- | --- | --- | --- | --- | --- |
| 11,478 files, 122 MiB | **1.8** | 7.9 | **3.6** | **3.7** | 14 |
| One file of 384 MiB | **1.6** | 23 | 9.4 | **2.4** | 4.0 |
| 16 small sources | 39 | | 23 | 12 | |

Two tries at the whole comparison on 32 cores met my time limits before their first table. The file of 2 GiB alone took these seconds there, once each and without a closing `sync`:

| | 0.7.0 | Now | CPU now: nodes, client |
| --- | --- | --- | --- |
| The nodes on the disk | 2.47 | 2.35 | 20.8, 17.3 |
| The nodes in memory | 2.09 | 2.16 | 19.8, 16.7 |

restic took 6.4 s while the host was busy, and [5.7 to 6.2](figures-0.3.0.md#against-other-tools) earlier. So four times means about 1.5 s.

**[The disk](first-backup.md#what-bounds-it) is not the main bound, as we had thought.** Without it the backup is only a tenth faster. Its 37 CPU seconds need 1.15 s of all 32 cores, so the aim wants them three quarters busy.
By arithmetic, the client's 300 MB are what prevents that: it has about 95 MiB under way, and each byte is held for about 95 ms. On few cores the CPU alone rules the aim out, as the client's zstd takes most of the time allowed.
The next step is to hold each byte once. The client now copies it from its read buffer to a query's and then to a put's.

## Sources that were never moved

An upgraded cluster asked two or three other catalog cells on every first backup, in case release 0.3.0 had moved its source. No later release leaves a backup outside the cells that the map gives its source.
So `upgrade finish` now asks every catalog cell at both sites whether it has any such backup, parked, held back or running, and sets `sources_unmoved` if none has. A cluster that has one goes on asking, and the command can be run again once it is gone.
A cache of that answer in each node would have needed no change of the map, but a search at every start.
