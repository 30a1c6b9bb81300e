# The nightly window

## The baseline

**74c26f6** is the first commit that did the whole job. With seed 7 on an idle machine, run alternately with 7ea89da:

| | Night 1 | Nights 2 to 4 | Night 5 | Its p99 | Its CPU, nodes + generator |
| --- | --- | --- | --- | --- | --- |
| Baseline | 25.3, 25.6, 21.5 s | 15.2 to 19.8 s | failed, failed, 17.3 s | 1.80 s | 412 + 76 s |
| 7ea89da | 16.4, 16.9, 13.8 s | 7.2 to 10.7 s | 16.1, 11.5, 9.5 s | 2.76, 0.95, 0.75 s | 279, 230, 200 + about 60 s |

The baseline failed its own check twice: cleanup reclaimed nothing, most likely because a repeated Begin had left
an upload open. In the first two runs of 7ea89da the machine waited 48 and 41 s for its host's processors. Its load
generator also collects garbage half as often as the baseline's.

## The budget

5 s on 32 cores is 160 CPU-seconds. The baseline's profile of night 5, and what was done about each part:

| Part | CPU-s | Change | Where |
| --- | --- | --- | --- |
| Applying the log on 16 replicas, and Pebble under it | 105 | Hashed layers, flushed as finished tables | [replica-state.md](replica-state.md) |
| Calls between nodes | 60 | Fewer and larger batches | below |
| Handshakes and connections | 55 | Resumed sessions, P-256 | [transport.md](transport.md) |
| Shards, and compaction inside the window | 45 | Wider packs; compaction waits | [shard-store.md](shard-store.md), below |
| Gateway and keys | 30 | Chunks and root share a flush | [upload-protocol.md](upload-protocol.md) |
| Index | 12 | A memory layer in front of Pebble | [index.md](index.md) |

## Attempts, each timed alternately three times on an idle machine

| Attempt | Result | Kept |
| --- | --- | --- |
| Pacing the nodes' garbage collector by allocation rate | Scale 0.4, night 5: 7.5 and 8.2 s before, 8.0 and 8.3 s after; the third run of each failed on an open upload. No gain: the guess that the collector was the cost was wrong. | Yes, since a fixed heap floor had saved 15 to 30% of the nodes' CPU on a large file. It costs about 2 GB over 16 busy nodes. |
| Refs ahead of the flush, a change of design | Scale 0.4, night 5: 4.62 s to 4.16 s | Yes |
| Gaps between batches two to four times as wide, with half the threads | Scale 0.4: nights 2 to 4 about 10% shorter and 20% cheaper. Night 5: 4.40 s to 4.71 s, inside the noise. | The gaps |
| Half the threads alone | Scale 0.3, night 5: 3.5 to 4.4 s against 3.7 to 4.1 s | No |
| Compaction waits for a lull before each segment | Full size, night 5: 26.2 (host starved), 11.8, 9.9 s before; 11.7, 9.0, 9.5 s after. p99: 2.08, 1.05, 1.07 s before; 0.93, 0.60, 0.67 s after. | Yes. It moves work past the window; it saves none. |

Timers in the gateway found two stalls that no CPU profile showed. New keys waited up to 0.5 s behind the syncs of
a wave of erasures, which now share one. The log stalled for 0.3 to 0.7 s around cleanup, when every node began by
rewriting four segments at once.

Timings on the development machine were useless for this work: other jobs kept its load average between 100 and 2,000.

## What limited release 0.1.0

CPU, spread thin. An ordinary night costs about 4 ms a backup: 1.1 ms in the client, of which half is its connection,
and 2.9 ms on the nodes. More than half of the nodes' share is the transport, the kernel and the scheduler, and about
an eighth is applying the log. No function is over a tenth.

Latency is close behind. On a busy cluster the gateway's steps add up to 192 ms (Begin 17, lookup 21, flush 76,
commit 78), and 2,048 backups at once need under 197 ms to close in 5 s. So the aim needs both about 40% less CPU
and one stage fewer. Untried: sending the intent with the pack, so that the twin decides on arrival; and letting only
some replicas apply the catalog.

## After 0.1.0

### The cost ran by time, not by backup

Half the night on half the cores cost the nodes 69 to 77 CPU-seconds, where the whole cost 119 to 139. Counting calls
showed why. Each of 16 gateways sent a batch to each of its partners whenever a gap ended, however little it held:
45,619 shard writes, 21,568 key writes and 30,648 key reads for 26,000 backups, each write with a sync. The profile had
looked flat because this cost was spread over the transport, the kernel and the scheduler.

| Design | Verdict |
| --- | --- |
| Wider gaps | Already as wide as the latency allows |
| One tick for all calls between two nodes | Not built. It adds a wait at every hop. |
| Every gateway forwards to one hub | Not built. The hub does the same work as a front, after one more copy and wait. |
| A front turns connections away when it is full | Not built. It needs a mark in the TLS hello, and costs the full node most. |
| **Clients begin at the first few nodes** (ebabb21) | Built. With one front, that half night cost 40 to 46 CPU-seconds and made 6,511, 2,379 and 3,543 of those calls. |

One front is wrong for nodes with two cores, so the count follows the load: every replica sees the cell's commits in
the log, and a Begin tells the client how many fronts they need. The word is a day old when it is used. If it is too
low, the fronts are slow for one night and the count nearly triples for the next. A source with no word starts anywhere, so
a first night gains nothing. Gaps stayed as they were, for cells whose backups are spread; a batch with enough
requests leaves early, which bounds the overhead for each backup instead of for each second.

### The night that took 19.7 s

It was Pebble. A profile of a slow night 5 had 25 CPU-seconds of compaction, and its event log showed one that read
every table of the state, on all sixteen replicas in the same second: about 2 GB onto the disk that the logs sync to.
The state's large tables only grow at their ends and were meant never to be compacted. Two things spoilt that:

- Founding a cell logged a range deletion over an empty half of the key space. Every later table overlapped it, and so went to level 0.
- Refsets grow at one end for each generation, so one file for the table always overlapped the last.

The deletion is now skipped when there is nothing to delete, files are cut where those on disk end, and what
compaction remains rests while the cell is busy. Whether it fell inside night 5 had depended on the count of flushes,
which is why only some runs showed it.

A second periodic cost was the first scrub of key slots, 30 s after a start: 6.6 of 58 CPU-seconds in one half night,
with the slot file locked meanwhile. It is now one paced pass that takes no lock.

### Latency

With 400 backups at once, so that the processors were not the limit, a backup took 146 ms. Timers showed the commit
waiting for the key and not for the pack: the key's shards could not be written until the twin had opened the
upload, a whole round trip later. Now both cross together and the twin holds the key back (8d5e015), which gave 123 ms.

Acknowledging before the home logs the outcome would save about 7 ms more. It was not done: a listing just after
could show an acknowledged backup as unconfirmed.

### Smaller steps

| Step | Why |
| --- | --- |
| A change of up to 32 KiB skips its Query (98425dc) | 96% of backups make three calls and not four. The patch night sends its patch in vain, and it is still stored once. |
| Erasures share readings of the clocks | 31,716 calls became 3,780 in a half night |
| News of a commit goes at once to a few waiting nodes, and to the rest with the next round | A front waited up to 5 ms at each of its steps through the log |
| The state's filter knows each table's highest key | New IDs are beyond it, which spares two cache misses for each lookup |

### What did not help

One or two full-size runs of each on a machine that ran nothing else, though its host's speed drifted by a tenth and more.
The generator does the same work in every run, so the nodes' CPU is given as a multiple of its own.

| Attempt | Night 2 | Night 5 | Verdict |
| --- | --- | --- | --- |
| None | 6.5 s, 1.98 | 7.9 s, 2.79 | |
| A profile-guided build | 6.7 s, 2.11 | 8.3 s, 2.82 | No gain, and a cold build takes twice as long |
| Huge pages for the heaps, by `madvise` | 6.5 s, 2.08 | 14.2 s, 2.80 | No gain. The guess was that address translation made the cache misses dear. |
| Both | 6.4 s, 2.00 | 8.0 s, 2.88 | |
| Fronts that are not the first members, which tend to lead | 6.9 s, 2.13 | 7.7 s, 2.75 | No difference |

That 14.2 s, with a p99 of 5.4 s, was a second kind of stall: syncs took up to twenty times as long. The likely cause is that
cleanup's four rewriters on each node had run out of patience together; it was not traced. Under load they now
copy no more than one would, and replicas flush their state at different sizes.

On a slower machine, batches twice as large cut the nodes' multiple on night 2 from 2.31 and 2.12 to 2.04, and to 1.91
with 8 ms between the log's rounds. The windows did not follow clearly, and each wait is on a backup's path, so
the sizes stayed. One front with 16 threads and followers with 3 gave 2.16.

The first rule for the count of fronts spiralled down on small nodes, and its first mend swung between nights: a
cheap night with one front called for four on the next. [A thousand nodes](thousand-nodes.md) has the rule that held.

### Where it stands

Each pair ran alternately on seeds that nothing was tuned to.

| Night 5, s | Old | 71ca845 |
| --- | --- | --- |
| The baseline, on a machine that ran nothing else | stopped at 150 s with no chunk reclaimed, 19.8, 21.0 | 8.3, 8.7, 7.7 |
| Release 0.1.0, on a faster machine with two cores partly in other use | 8.0, 8.6, 10.1 | 6.2, 7.0, 6.1 |

In the second pair the first night took 11.4, 11.0 and 14.0 s before and 11.9, 15.9 and 13.2 s after: no gain, and perhaps a loss. A
first night also stalls now and then, with a p99 of 7 to 10 s in two runs that each followed a build. That is not explained.

The limit is still CPU, about 4 ms a backup on the slower machine. In a profile of night 5 on 150 CPU-seconds, connections and
handshakes at both ends took 29, applying and storing the catalog on sixteen replicas 30, other calls and the scheduler 36, and the
client's own work 16. Nothing left is over a tenth. The next design to try is a catalog that only some replicas apply; key
slots, shard trimming and claims all read the local copy today, so it is a large change.

With a quota on every source the window is a fifth to a quarter longer, far more than the quota code's 5% of the nodes' profile.
Each commit also reads pack tables from other nodes, and waits for them. Charging from sizes in the grants would avoid that.

## After 0.2.0

### A flat profile means cache misses

Release 0.2.0's profile had nothing over a tenth, yet single map lookups took 0.5 to 1 µs. A pointer chase on the same virtual machine said why:

| Memory chased | Small pages | Huge pages |
| --- | --- | --- |
| 8 MiB | 12 to 22 ns | 13 to 16 ns |
| 64 MiB | 150 to 159 ns | 138 to 140 ns |
| 1 GiB | 236 ns | 156 ns |

Sixteen nodes and a generator share 32 MiB of cache, and a backup wakes about 35 goroutines, each of which finds its stack, its
connection and its socket cold. So a night's cost follows the wakings and the bytes touched more than the instructions.

`perf` showed what Go's profiler cannot: a third of the busy time is in the kernel, and 13% of the cores stand idle at the window's
height, one or two at a time, while threads are being woken. Waking other threads and the runtime's monitor thread were 8% of the nodes' time.

### What was kept

Eight full-size runs in turn, seed 5, on a machine that ran nothing else. It grew faster as they went, so the order matters. The last
figure of each cell is the nodes' CPU as a multiple of the generator's.

| Run | Variant | Night 1 | Night 2 | Night 5 |
| --- | --- | --- | --- | --- |
| 1 | 0.2.0, profiled | 22.1 s | 7.9 s, 2.50 | 9.8 s, 2.99 |
| 2 | 0.2.0 | 19.1 s | 8.5 s, 2.40 | 9.0 s, 2.78 |
| 3 | Raw socket calls | 18.9 s | 7.1 s, 2.29 | 7.8 s, 2.73 |
| 4 | Those and huge pages | 12.9 s | 6.5 s, 2.12 | 7.2 s, 2.43 |
| 5 | Those calls and slack timers | 16.1 s | 6.5 s, 2.20 | 7.6 s, 2.50 |
| 6 | 0.2.0 | 15.9 s | 7.3 s, 2.31 | 7.8 s, 2.72 |
| 7 | Raw socket calls | 14.3 s | 6.4 s, 2.12 | 7.5 s, 2.63 |
| 8 | Those and huge pages | 12.1 s | 5.9 s, 2.17 | 6.7 s, 2.56 |

- **Raw socket calls.** A write over a short path runs the receiver's side of TCP too. That takes long enough for the runtime to hand the
  processor to a second thread, although the socket cannot block.
- **Huge pages**, which the table above this section had dismissed on one run each. Only a busy node asks, since they would bloat a thousand idle ones.
  Runs 4 and 8 gave them to the generator too; the product does not, so that old and new generators stay alike.
  The first version left its 2 GiB of marked heap counted as the node's memory.
- **Slack timers**, 300 µs. On twelve cores at 0.375 scale the multiple went from 2.79, 3.07 and 2.89 to 2.59, 2.60 and 2.70, with slack for the generator too.
- **Growing a caller's stack once.** Stack copying went from 2.1% to 1.5% of the nodes' profile.
- **The index's purge waits for a lull.** In one profile it had read the whole index on every node during night 5.
- The catalog's share is in [replica-state.md](replica-state.md), and one pack for locked and unlocked backups in [shard-store.md](shard-store.md).

### What was not

On twelve cores of a busy machine at 0.375 scale, twice each in turn. The figures are means over nights 2 to 5.

| Attempt | Window, s | Multiple | Verdict |
| --- | --- | --- | --- |
| None | 4.54, 4.59 | 3.05, 3.10 | |
| A round goes to just a majority, as in a wide cluster | 4.91, 4.34 | 2.94, 2.99 | 3% of the nodes' CPU, and every slow voter would hold up a round |
| Batches twice as large off the critical path, and more commands in each | 5.12, 4.91 | 2.97, 2.93 | Cheaper and slower |
| One front with twelve threads | 4.65, 4.62 | 2.95, 2.97 | Night 5 was a fifth longer, and its p99 over twice |
| The kernel's batch scheduling (nights 2 and 3, three runs) | 4.36, 4.04, 4.64 against 4.13, 5.06, 4.47 | 2.69, 2.69, 2.71 | No more than slack timers give, with longer waits |

Counted on paper and not built:

| Design | Why not |
| --- | --- |
| TLS 1.2's resumption, which has no key exchange | It would save about 6% of all CPU. But whoever later held the master secret could open recorded traffic, and so erased backups. |
| Chunks and commit in one exchange | The gateway would rewrite the tree and the client build it twice, which costs about the 2% that it saves. |
| The intent travels with the pack | 20 ms of about 165, for a twin that must fetch missing packs before it can decide. |

### The first night's stall

The first touch of memory that the host has not yet backed costs this virtual machine 8 µs a page, against 1.4 µs later, and a first night
touches about 13 GB of heap. Run 1 above was the machine's first: its slowest backup took 9.8 s and it waited 35 s for its host's processors.
In the seven runs after it, the slowest took 1.5 to 2.8 s. Both earlier stalls had followed a build too. That fits, but the stall itself was not traced.

### Where it stands after these

Each pair ran alternately, on new seeds, on an EPYC of family 25 that ran nothing else.

| | Old, s | New, s |
| --- | --- | --- |
| Night 5: the baseline against 70af28f | not finished when stopped at 135 s, 21.5, 17.0 | 9.4, 7.7, 6.6 |
| Night 5: 0.2.0 against 4505f55 | 7.9, 7.6, 7.8 | 7.2, 7.1, 9.2 |
| Night 5: 0.2.0 against 70af28f, on family 26 | 6.2, 6.8, 5.3 | 5.5, 5.2, 5.4 |
| Night 2: 0.2.0 against 4505f55 | 8.0, 7.3, 7.3 | 6.3, 5.7, 5.6 |
| Night 1, the same | 20.8, 17.0, 17.5 | 15.5, 13.5, 14.2 |

An ordinary night is a fifth shorter, and costs the nodes about 30% less. Night 5 gained less than a tenth, and two of its six runs took over 9 s,
which none of 0.2.0's three did. In the first of those the nodes' CPU was ordinary and the p99 was 1.5 s, so something stalled; it was not traced. The suspects are the
steps that now wait for a lull and run out of patience inside the window: the state's larger flushes and the rewriting of segments.

The limit on that machine is still CPU: about 175 seconds in night 5, where 5 s allows about 140. Night 5's erasures and cleanup add about 20 of them, and are the next
thing to cut. Each erasure makes five calls of its own between nodes, which could be batched. Connections and handshakes, at both ends, are about a quarter of the whole.
