# Demotion on noisy hosts

## The problem

On [128 busy hosts](where-the-time-goes.md#after-the-new-commit-path-and-the-routing-around-slow-nodes), demotion flapped: 2,334 demotions of 627 nodes, 380 changes of members, and 360,000 repeated calls in a night.
Half of the demotions ended within 12 s. The rule asked whether a node was late *now*, for a quarter of a second, and on such hosts some node always is. Each verdict then added work:

- The node hung up on all its clients, and every other node failed its calls to it, even those that nobody else could take.
- Its clients all went to the next entry node, which then had two crowds and was the next to be late.
- A demoted voter lost its seat if its calls were late, or if a second one was demoted.

## On one machine

The [rig](slowness-as-routing.md#how-it-was-measured) got two faults for all sixteen nodes. With *by turns*, each node has spells of 0.5 to 4 s. In a fifth of them it is stopped for 50 to 85% of the time, 100 ms at once on average,
and in the others for a tenth. With *stolen*, four nodes lose 55% for good, 25 ms at once, and the rest 12 to 40%. The nodes and 1,024 or 2,048 clients shared five cores of a busy machine. Each row is one run.

| Fault | Build | Demotions | Changes of members | Repeated calls | Chunks stored twice |
| --- | --- | --- | --- | --- | --- |
| By turns, from a fifth into a night of 20,800 | Before | 8 | 4 | 6,406 | 975 |
| | With records | 4 | 0 | 2,758 | 44 |
| By turns, since the night before, 26,000 | Before | 8 | 6 | 9,883 | 27 |
| | With records | 0 | 0 | 7 | 120 |
| By turns, since the night before, 15,600 | With the budget | 0 | 0 | 632 | 20 |
| Stolen, since the night before, 10,400 | With the budget | 0 | 0 | 82 | 0 |

## Telling noise from illness

| Option | Verdict |
| --- | --- |
| Always wait some seconds for a verdict | A calm cluster would lose the 0.3 s that decide its p99. |
| Keep a fading record of each node's late answers, and demote only one whose record is six times the median's | **It passed the rig, and lost on separate machines.** See below. |
| Double the lag that starts a watch after each watch in vain | By reasoning, the rare watch would then start at the worst spell of the minute, and demote that node. |
| Demote by the time that the hypervisor steals | In the samples of the 128 hosts, about half of those that lost over 50% still did 40 s later. An idle host shows twice the share of a busy one. |
| Give rounds of probes a budget (kept) | A cell that has spent it probes every 2 s, and needs 0.25 s of lateness. One rule bounds the cost, and raises both the size and the length of what counts. |

**Why records lost.** On 250 nodes over 32 hosts, five nights ran with the watch off and five with it on, on one running cluster.

| | Window, s | p99, s | Repeated calls | Disks busy | Hosts idle |
| --- | --- | --- | --- | --- | --- |
| Off | 19.8 to 20.8 | 2.7 to 3.8 | 0 | 18% | 47% |
| On, with 121 demotions in 200 s | 21.5 to 27.7 | 4.7 to 6.8 | 2,500 to 13,400 | 35% | 36% |

I had modelled hosts that are all alike over time. Real ones differ: a fifth are bad for minutes, so the median record stayed low, the probes stayed quick, and those nodes did stand out.
Demoting them gained nothing, and the probes' syncs ran all night in every cell. The rig's data is in memory, so it could not show that cost.

The budget's price is that a restless cell takes 10 to 20 s over a node that is truly ill, and never demotes one that is under 0.25 s late. Spares and moves have to do meanwhile.

## What a demotion does now

| Call | Before | Now |
| --- | --- | --- |
| A client's erasure, listing or other command | Hung up on | Goes on |
| A backup that waits for a group | Hung up on | Turned away at once. It has stored nothing. |
| Any other call of a backup | Hung up on | Goes on until it is 0.4 s past its promise. The client then asks, hears of the demotion, and leaves. |
| Another node's call that a cellmate could take | Failed | Goes on for 0.4 s, and is then left |
| Any other call of a node | Failed | Goes on |

An entry node's clients, and its callers at the twin, go to a stand-in that is no entry node.

At first a large backup's calls were simply let finish. Behind a link of 20 Mbit/s, a backup of 32 MiB then took 6.9 s, against 0.7 s in health. With the asking it took 1.8 s.

**Seats.** Slowness moves none. That failed the old test in which three nodes die and the vote of one with syncs of 0.45 s is needed: each term ended before the vote was on its disk.
Longer terms had been tried. The cure is that a candidate waits for those who granted its pre-vote, and that they grant no other until their vote has left. Ten runs of ten passed, where at least three of six had failed.

**Leaders.** With the watch off, two of four catalog cells were led all night from hosts that lost 64 and 71%. So a busy leader hands over by stolen time, which unlike a queue does not follow the leadership.
That has been tested only in simulated time.

## Moving a late call

A late call used to race a second entry node, and both stored its chunks. It is now cancelled at the first, and moves once. That took away the second reply, its copying, and the limit on lent bytes.

[V10](bugs/V10-backups-stall-past-two-seconds.md)'s test was then traced, one backup at a time. Each row includes those above it.

| What the trace showed | Change | The slowest backup, s |
| --- | --- | --- |
| The night's last backups have no later one to overtake them. | A commit from up to 2 s earlier is proof too. | 1.6 to 6.7 |
| Four calls in a row were each just within the promise. | A backup's calls count together. | 1.4 to 3.3 |
| The node's news of its cellmates was stale, and age counted against them. | Their promise is compared with its own at the time of asking. | 1.0 to 2.3 |
| It promised 0 while calls waited 0.5 s in its checks of credentials. | The door times whole calls. | 0.8 to 1.4, in 24 runs |

The earlier proof had a cost that another trace showed: an idle node soon promises no wait, so calls moved between nodes that were all slow. A promise now also says how long the last commit took.

**Tried and dropped.** The transport asked last a node that had fallen silent twice, with no watch. [N78](bugs/N78-node-freezes-again-and-again.md)'s test then passed in four runs of six. In the one failure that was traced,
the whole cell stood still, most likely behind a freezing leader. Freezes of 0.3 s are below the transport's ticks, and anything finer would be a second watch.

**Two mistakes.** Without the hang-up, a backup at a frozen node waited until another node was far quicker, and N78's ordinary test failed in 8 runs of 25. A cellmate now tells the client of the demotion, and 64 runs of 64 passed.
And a call that was cancelled could still be writing bytes that its caller had begun to use again, which a tester (a model) found by reading. Such a connection is now closed.

## Every fault again

These are 42e7afc5, three runs each, with 256 at once on five cores of an idle machine, beside five other such clusters. The seeds differed. The aims are a p99 within twice the healthy night's, a slowest backup of 1.5 s, and 85% of the throughput.
No backup failed. **Listings and restores were not compared.**

| Fault | p99, times | Slowest, s | Throughput, % |
| --- | --- | --- | --- |
| None | 1.0 to 1.2 | 0.65 | 91 to 100 |
| Starved: no role, or the hub | 1.0 to 1.3 | 0.74 | 88 to 96 |
| Starved leader | 1.3 to 1.5 | 0.77 | 87 to 95 |
| Starved entry node | 1.5 to 1.7 | 1.25 | 94 to 96 |
| Starved host, with two nodes | 1.6, **2.6, 2.3** | 1.04, **1.68**, 1.26 | 88 to 90 |
| Freezing: no role, or the leader | 1.1 to 1.9 | 0.83 | 86 to 108 |
| Freezing entry node | 1.6 to 1.9 | 1.36 | 89, **83**, 92 |
| A disk that is slow, or stalls | 1.0 to 1.3 | 0.84 | 90 to 108 |
| Killed: leader, entry node or hub | 1.0 to 1.2 | 0.65 | 88 to 114 |
| Paused: leader or hub | 1.4 to 1.7 | 0.86 | 86 to 99 |
| Paused entry node | 1.8, **2.3, 2.2** | 1.15 | 86, 86, **82** |
| Four times the clients | 2.7 to 3.2 | 1.86 | 117 to 154 |
| None, with 2,048 at once on 32 cores | 1.2 to 1.3 | 0.74 | 86 to 88 |
| A starved entry node, likewise | **2.6, 2.8, 2.5** | **1.69**, 1.24, 1.31 | **64, 69, 72** |

That machine had no packet filter. The cases that need one ran on five cores of a busy machine, the first time beside a compiler.

| Fault | p99, times | Slowest, s | Throughput, % |
| --- | --- | --- | --- |
| An entry node at 4 Mbit/s | **2.7, 2.1, 2.8** | 1.42, **1.91, 1.79** | **78**, 94, **81** |
| 5% loss: entry node | 1.0, **3.1**, 2.0 | **1.72**, 1.36, 1.21 | 94, **77, 79** |
| 5% loss: no role | 0.8 to 1.4 | 0.90 | 107, **82**, 93 |
| The twin's receiver: starved, killed or paused | 0.7 to 1.5 | **1.55** once, else 1.26 | 86 to 119 |
| 20 Mbit/s between the sites | **2.9, 5.7, 4.9** | **2.31, 2.72, 2.34** | **55, 43, 39** |

**What bounds the misses.**

- **An entry node, with 256 at once.** Single backups were traced at a starved one. The slowest 1% are those that it held when it fell ill. The verdict takes 0.45 s, and they then make a whole backup elsewhere, so they take two healthy backups and a half.
- **A narrow entry node.** In a trace, every group of its site stood still for 0.4 s at the hub, which waited for that node's part of the index. Its own backups then left, with their packs published and not stored: 27, 225 and **806** duplicates.
- **A lossy entry node** passes its probes, and was not demoted in any run. No backup of it was traced.
- **A starved host.** By reading, its second node is the stand-in of its first, so a client is refused twice.
- **A starved entry node with 2,048 at once** is no better than before, and was not traced. By arithmetic, the verdict and the last clients' 0.4 s at its handshake are a quarter of a night of 3 s. A night with no fault loses 12 to 14% too.
- **A thin link.** At 5 Mbit/s, 4,096 clients had 93% of the goodput of 256, in one run of 10,400 backups each. They sent 7 and 15% more bytes. About 2,700 opened a stand-in upload and ended it, which most likely is that excess.
  The trace also showed 25 questions about promises for each backup. Their pauses now grow faster, and that run was not repeated.
- **Duplicates.** Third nights with no fault left 10, 24 and 36, and 0, 0 and 33 with 2,048 at once. With a starved entry node they left 12 to 32, and 10, 10 and **743**.
  By reading, two groups that miss the same chunk within one crossing of the link both store it, since a pack is stored while it is published. Publishing first would add that crossing to every group, and was not tried.
- **A healthy night** of 5,200 backups was not compared with the watch off. The budget bounds a node's probes to 48 rounds and then one in 2 s.

## Other loads

Four sources with trees of 2,000 files, two with 32 MiB of new data and two restores of 32 MiB ran side by side through the command line, again and again. Each row is one run, with the slowest of each kind before and after the fault, in seconds.
Every restore was compared, and none failed.

| The fault of an entry node | Trees | Large backups | Restores |
| --- | --- | --- | --- |
| Starved | 0.56, 0.71 | 0.70, 0.70 | 0.48, 0.44 |
| Freezing | 0.67, 0.97 | 0.99, 1.02 | 0.55, 0.89 |
| Its disk stands still for 0.4 s at a time | 0.94, 1.45 | 1.12, 0.99 | 0.70, 0.67 |
| 20 Mbit/s, before large calls left | 0.56, 0.98 | 0.77, **6.90** | 0.60, 1.77 |
| 20 Mbit/s | 0.49, 0.75 | 0.60, 1.84 | 0.43, 0.61 |

With `bench night --rate 600`, backups arrive whatever became of the earlier ones. A freezing entry node took the p99 from 0.63 to 1.05 s, and a starved one gave 1.04 s. The slowest took 1.65 and 1.69 s, and listings and restores matched.
Each is one run, and the night before the starved one was spoilt by other work.

The storm of 200 restores was not run under these faults.
