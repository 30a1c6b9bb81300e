# Redesigns of the night

## The problem

After [tuning](night-on-few-nodes.md), a backup on 16 nodes cost the nodes 0.70 of the CPU that it did in 0.5.0, and the window was 0.83 as long. The aims are 0.48 and 0.54.
Several redesigns had only been estimated. This page measures them.

**None comes near the aims.** The best saves 9% of the CPU, and is not safe. Only erasures in waves were kept.

## Where the time goes

This is one profiled second night of 781a3031 with step timers, on an idle 32-core AMD EPYC. The instruments made it a third slower. It had 264 groups of about 200, and about 85,000 calls between nodes.

| A backup's steps | Mean, ms |
| --- | --- |
| Handshake, Hello, and the Save's way there and back | 69 |
| Waiting for a group | 39 |
| Opening the group, beside the lookup, and laying out the pack | 23 |
| First crossing: pack, keys and claims | 72 |
| Waiting for R19's word after that | 0.2 |
| The records, and the intent | 22 |
| Second crossing: decision and outcome | 53 |
| Third crossing: telling the twin, and the marks | 41 |

A lone backup takes 82 ms, so three quarters of this is queueing.

| The nodes' CPU | Share |
| --- | --- |
| The index, with a flush of the first night's rows | 17% |
| Applying the log on 16 replicas; about half of that is groups | 13% |
| TLS handshakes | 10% |
| Reading and writing sockets, which overlaps the row above | 10% |
| Checking chunks | 4% |
| The scheduler | 4% |
| Writing shards | 3% |

## The trials

Each design is a switch in f7f9c0ae, which 68332adf removed. Most are right only while nothing fails, so each figure is the most that a safe version could gain.

The runs are `bench night --scale 0.6 --nights 2` on that machine, in one sitting, in turn, with one switch on. They used an earlier state of that commit, and were stopped before their restore checks.
The figures are of the second night, which has the erasures and cleanup. The very first run was slow throughout, and is left out of the comparisons.

| Design | Nodes' CPU, s | Window, s | Change in each | Verdict |
| --- | --- | --- | --- | --- |
| As kept | 61.8, 53.7, 52.2, 51.3 | 4.36, 3.77, 3.68, 3.73 | | |
| Without erasures in waves | 53.6, 52.9 | 3.87, 3.73 | +2%, +2% | Waves are kept |
| Three of eight nodes apply groups | 48.3, 47.2 | 3.58, 3.55 | −9%, −4% | Not safe |
| Two crossings: the twin is told after the client | 55.3, 50.8 | 3.75, 3.42 | +1%, −4% | Not safe |
| R19's question starts with the group | 54.4, 53.7 | 3.77, 3.88 | +3%, +3% | Lost |
| A group may fill seven eighths of a command, not half | 51.7, 53.1 | 3.69, 3.80 | 0, 0 | No gain |
| No waiting for the last group while the log is slow | 56.3, 55.6 | 3.94, 3.87 | +7%, +5% | Lost |
| Huge pages for the heap | 60.1, 55.7 | 3.96, 3.81 | +10%, +4% | Lost, and took 3 GiB more |
| Two threads for all but entry nodes | 51.9, 49.9 | 3.89, 3.82 | −3%, +3% | No gain |
| Sixteen threads for entry nodes, not eight | 56.9, 55.5 | 3.91, 3.94 | +7%, +5% | Lost |

Like runs differ by about 2%, so smaller changes show nothing. The switches for four entry nodes and for slower key reads were never run.

**Erasures in waves** (`twin/waves.go`). Each erasure made two calls of its own to the twin, and an expiry one. A crowd spread out over a dozen steps, so each step's batches were small.
In a crowd, changes now set out every 150 ms, or once 512 wait, and one call serves a whole wave. That replaces 10,400 calls of a full night, yet the gain is within the noise.
It has two costs. An erasure that waits for a restore's lease holds up the others of its call, for 5 s at most. And cleanup reclaimed about 70,000 chunks inside the window against 82,000, so some of that small gain may be work that is done later.

**Fewer appliers** also save 1 GiB. But every node judges its key shards by its own replica (R14), refuses the shards of erased backups by it (R15), and takes over clients and the leadership at once.
A node that applied the groups after the rush would only have put the work off. One that took a snapshot instead would copy its cell's whole catalog to skip one night.

**One record for a group** was measured with `BenchmarkNightOfGroups`, since the trial broke whole nights. It drops each member's intent, doubt and place in the listing. A backup's own row, its refset, and its source's head and index stay.
On 16 replicas together, a backup took 104, 102 and 89 µs without it, and 88, 82 and 72 with it. That is 1% of the nodes' 1,700. If applying groups cost nothing at all, the gain would be 6%.
A third of it is finding keys in memory, which any layout needs.

**Two crossings** take 41 ms out of the chain, and little out of the window: the backups queue elsewhere instead. The trial weakens R6 and R16.
There may be a safe form, which was not built. If the far site were a group's home, the first message could carry the intent, and R5's three steps would end after four one-way trips and not six.
IDs, tickets and cut-offs would all have to come from the far site's log. That is a lot of change for 4%.

**An earlier R19** had nothing to gain here, since the word comes before the pack is stored. The chunks that the lookup finds then need a second question.

**Larger groups on 1,000 nodes.** I expected a quarter of the CPU there, where a group is dearest. Larger groups, with 150 ms between any that are not full, ran in turn with 9ad4bd97 as `bench night --nodes 1000 --nights 2`.
The nodes took 229 and 186 s without, and 196 and 188 with. The windows were 13.1 and 10.6 s, against 11.5 and 11.1. The first run waited for its host. So there is no gain. I did not count whether the groups grew.

**A handshake without TLS.** `BenchmarkLeanHandshake` in that commit does the least that keeps forward secrecy: one P-256 exchange, one derivation and one call. Both ends together took 239, 208 and 219 µs, against 419, 405 and 336 for a resumed TLS session.
So a protocol of our own would save about 5% of the nodes' CPU and 8% of the clients'. That does not pay for a second cryptographic protocol.

**No Hello.** By the profile, a client that sent its Save at once would save about 6% at each end. It would have to keep its last manifest, which is the way into an erased backup. It was not built.

**Small things** (96584b4f): no search for a quota where there is none, and no copying of a group's events as they grow. By the profile they are under 1% together, and they were not timed.

## What bounds it

No design above removes more than a tenth, because no cause is larger than that. If all the unsafe ones were made safe and their gains added up, the CPU would fall by about a fifth, to 0.56 of 0.5.0's.
The window follows the CPU of nodes and clients together, which keep about 22 of the 32 processors busy. The clients have three eighths of that, and no change to committing touches it.

The number of catalog cells at work still does not follow the load. That would move sources between cells, and was not built.
