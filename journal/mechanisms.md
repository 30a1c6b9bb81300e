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
| Small packages | `retry`, `wake`, `yield`; `kv`; `show`, `units`; `metrics`, `web` | `pace`; `rsm`; `human`; `status` |

Traits are bits of the route that the server has looked up anyway, where each check used to compare strings. One thing changed with them:
the route is now found before the caller is screened, so a revoked credential that calls a method which does not exist hears that, and not that it is revoked.

### What stays apart, and why

- **Three measures of "this process is short of CPU":** a late tick in `wire`, a late hedge in `remote`, and `peers`' lateness. They are not about load from clients, and two run in the client.
  One threshold for the first two looked natural. But a late tick already stretches the wait for a silent node eightfold, so the hedge is a starved client's only way past that node, and must be the harder to put off.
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

The aim was under 40, from about 100. It is met only if the limits that end a backup are left out.

The method: list every constant of type `time.Duration` in the packages that Hello and Save cross, and follow each to its use.
One counts as a *wait* if the backup can stand still until it runs out and then go on, and as a *limit* if it fails the backup or one try at it. A pair such as a first and a longest pause counts twice.

| Kind | Count | Timers |
| --- | --- | --- |
| Waits in a healthy cluster | 4 | `stragglerWait`; after a lost race `reclaimPause`, `leastPatience` and `groupClaimTimeout` |
| Waits for a node that has failed | 11 | `pace`: `firstPause`, `longestPause`. `remote`: `hedgeAfter`. `wire`: `tickInterval`, `DefaultPatience`, `maxExtraPatience`, `lastChance`, two redial pauses, `acceptPause`, `evictAfter` |
| Waits for a store that has failed | 6 | `writeHedge`, `readHedge`, `readPatience`, `twinPatience`, `storePatience`, `ownerTimeout` |
| Waits for a leader | 9 | `cell`: `busyTick`, `idleTick`, `idleSilence`, `maxReplyDelay`, `maxStartDelay`, `deposingTime`, `exchangeTimeout`. `twin`: `pursuitGap`, `commitGrace` |
| Waits while a cell catches up with its twin | 1 | `vouchPoll` |
| **Waits** | **31** | |
| The client's limits | 8 | `Patience`, `ElectionPatience`, `busyPatience`, `floodPatience`, `longestSilence`, `leastPatience`, `mostPatience`, `farewell` |
| A connection's limits | 3 | `helloTimeout`, `handshakeTimeout`, `stallTimeout` |
| A node's limits | 9 | `site.ElectionPatience`, `site.CallTimeout`, `GroupLife`, the keys' `callTimeout`, `flushTimeout`, `sizePatience`, `leaderPatience`, `commitPatience`, `vouchPatience` |
| **Waits and limits** | **51** | |

About twenty more only steer, such as how long a failure is remembered or what counts as late. The count of 0.3.0 took most of those in, so the like-for-like figure is about 70 against 102.
Nearly all of the fall comes from deleting convoys, early keys, the wide mode and the batchers' gaps. Giving four equal limits one name removed three constants and no wait.
What is left is mostly the finding of failures.
