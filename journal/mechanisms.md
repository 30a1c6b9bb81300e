# One of each mechanism

## The problem

The layers and the formats were sound, but tuning had left several copies of each mechanism around them, each with its own constants and words.
A newcomer who added a call, a retry or a buffer had to find the right copy, and nothing told them when they had missed one. A reading of 0.3.0 listed them.

## Before and after

| Mechanism | 0.3.0 | Now |
| --- | --- | --- |
| What a call is | Lists of names and prefixes in five files, and more with each feature. A new call got none of them, and no error | `wire.Traits`, which `NewMethod` requires |
| A client's retries | Four builder methods, each setting a part | `remote.RetryPolicy`, with four usual values |
| "An unknown outcome stays unknown" | Three loops | `vault.Tries` |
| "This step has no effect, so Unknown is Unavailable" | Five copies | `vault.NoEffect` |
| Is the node busy? | Eleven meters, and four lengths of "lull" | `pace.Meter` and `pace.IdleAfter`. See below for what is left |
| Buffers | Pools in the transport, the pack format, the client and `huge` | `buf`. Whoever takes a buffer owns it until they release it or hand it on |
| A leader's tasks | Inside `twin`, with retention | `rsm.Tasks`. `retention` asks for changes, and `twin` carries them out |
| Batchers | Five by hand, and one with three ways to wait | `batch`, with no timer. The log's rounds and a large upload's shared pack keep their own queues |
| Bounds on a batch's call | Four constants of 20 s | `site.CallTimeout` |
| Memories of a bad node | Twelve | `site.Health`, in nodes and clients, over the transport's state of each connection. `site.ConditionOf` ranks a node by both |
| Is this process short of CPU? | Three measures | `pace.Lateness` |
| Small packages | `retry`, `wake`, `yield`; `kv`; `show`, `units`; `metrics`, `web` | `pace`; `rsm`; `human`; `status` |

Traits are bits of the route that the server has looked up anyway, where each check used to compare strings. One thing changed with them:
the route is now found before the caller is screened, so a revoked credential that calls a method which does not exist hears that, and not that it is revoked.

### What stays apart, and why

- **The transport's state of a connection,** and the patience that a slow remote has earned. They belong to an address and not to a node, and are the source from which `site.Health` learns who is down.
- **The votes on a slow node** are other nodes' findings. Their verdict is kept once, on the connection, where failover reads it.
- **The log's view of a member:** whether its replica answers heartbeats. A node can answer pings while its replica is stopped, or has a new disk.
- **Two thresholds on the one measure of lateness.** A late tick already stretches the wait for a silent node eightfold, so the hedge is a starved client's only way past that node, and must be the harder to put off.
- **The flushes of the cell and the index** watch their own queues and not the meter: a trickle of backups is not "busy", and would cost a flush each. They share its length of pause.
- **The gateway's count of open uploads** guards against ending the uploads of clients that a crowd holds up. It must be the cell's count, not one node's rate.
- **The scrub** waits for its own disk's reads to stop.
- **Scratch space that grows as it is used** is still in a `sync.Pool` beside its user: chunks' plain bytes in the gateway and in a restore, and a joined write of shards.
- **`audit` and `receipt`.** One is a stored format, and the other needs certificates and calls. `highwater`, `folder`, `clock` and `planfile` each have a job that no neighbour shares.

### One pool costs nothing that shows

A 768 MiB file of random bytes on 16 nodes, seven alternating pairs on a 32-core machine that other work kept at a load of about 190. Medians and ranges of the nodes' CPU seconds:

| | Three pools | One |
| --- | --- | --- |
| Backup | 11.2 (8.6 to 12.2) | 10.7 (9.1 to 13.6) |
| Restore | 2.0 (1.7 to 2.4) | 2.2 (1.7 to 2.3) |

The first three pairs, all in one order, made the one pool look 6% dearer. The machine was getting busier, and in the other order the sign changed. The noise hides anything under about 10%.
A new frame for each message added two allocations to a small call's thirteen, so the frames themselves, which hold no bytes, are still used again.

## Timers on a small backup's path

The aim was under 40, from about 100. There are 37, from 51 at the last count.

The method: list every constant of type `time.Duration` in the packages that Hello and Save cross, and follow each to its use.
One counts as a *wait* if the backup can stand still until it runs out and then go on, and as a *limit* if it fails the backup or one try at it. A pair such as a first and a longest pause counts twice.

| Kind | Timer | Reason |
| --- | --- | --- |
| **Waits, 24** | | |
| In a healthy cluster | `stragglerWait` | The date is the median of the voters' clocks, so the last few are worth a moment |
| | `leastPatience` | The winner of a race for a chunk may still be storing it |
| | `groupClaimTimeout` | A whole group must not wait for the cell of one member's chunk |
| For a failed node | `firstPause`, `longestPause` | The one retry loop |
| | `hedgeAfter` | A paused node takes a connection and says nothing |
| | `tickInterval`, `DefaultPatience` | Finding that a connection is silent |
| | `maxExtraPatience` | A node that is short of CPU is not dead |
| | `lastChance` | An overloaded node is spared a new handshake |
| | `firstProbePause`, `longestProbePause` | Finding that a node is back |
| | `evictAfter` | A client that stops in mid-request gives its room up |
| For a failed store | `writeHedge`, `readHedge` | A spare or parity stands in for a shard that lags |
| | `outagePatience` | A pack's read or write outlasts a node's failure |
| | `ownerTimeout` | An index that is stuck costs only space |
| For a leader | `busyTick` | Finding that the leader is silent |
| | `idleTick`, `idleSilence` | The same in an idle cell, at a twentieth of the cost |
| | `maxReplyDelay` | A slow disk is not taken for a dead node |
| | `deposingTime` | A slow leader goes unheard until another is elected |
| | `pursuitGap`, `commitGrace` | The leader finishes a commit whose driver has died |
| **Limits, 13** | | |
| The client's | `Patience` | A person soon hears that the cluster is down |
| | `ElectionPatience` | Nodes answer, but cannot serve yet |
| | `OverloadPatience` | Nodes are busy, or behind with their handshakes |
| | `MostPatience` | Ends every wait that grows |
| | `farewell` | An interrupted client still hears of its commit |
| A connection's | `helloTimeout`, `handshakeTimeout` | A peer that says nothing is dropped sooner than one in a flood |
| | `stallTimeout` | One connection is stuck, though its node answers on others |
| A node's | `site.ElectionPatience` | A step outlasts an election |
| | `site.CallTimeout` | Work that no caller can cancel, groups included |
| | The keys' `callTimeout` | Key repair must know when no older write can still land |
| | `flushTimeout`, `sizePatience` | A large pack over a slow link, and thousands of packs' tables |

The fourteen that went are of three kinds, and only the first takes a mechanism away:

| Kind | Timers |
| --- | --- |
| Three loops with pauses of their own now use `pace.Retry` | `reclaimPause`, `acceptPause`, `vouchPoll` |
| Seven took the value of another with the same purpose. The wait remains | `twinPatience`, `leaderPatience`; `exchangeTimeout`, `commitPatience`, `vouchPatience`; `maxStartDelay`; `readPatience` |
| Four were second names for one value | The client's `floodPatience`, `leastPatience` and `longestSilence`, and `GroupLife` |

So 37 counts the lengths of time that a reader must know. With only the first kind taken off, there are 48.
Two waits also left the path of a failure: the two ticks before a killed leader was given up, and the wait for a chunk that cleanup had reclaimed. See [failover at the peak](failover.md).

About twenty more timers only steer, such as how long a failure is remembered or what counts as late. The count of 0.3.0 took most of those in, so the like-for-like figure is under 60 against 102.

Tried on paper and left: a redial pause equal to the time that the node has been down needs no first value, but never grows in simulated time. And a slow leader
could go unheard for as long as it is demoted, with no `deposingTime`, but a follower that alone counted the votes so would be cut off for ten seconds.
