# A thousand nodes on one machine

The aims: ready in 30 s; idle at 25 MB a node and 2 cores in all; and the full night in 20 s. The first two are met. **The night is not: it takes 28 s, or 44 s with cleanup.** Figures are from 1,000 processes in 100 cells of 10 unless they say otherwise, on 32 cores that were shared with other heavy work, one run each.

## Idle

| | Measured |
|---|---|
| `dev up` | 5.4 s |
| Memory of a node | 7 MB proportional, 6 MB anonymous; 37 MB resident, since each counts the shared binary |
| CPU of the whole cluster | 2.4 to 3.2 cores at first, then 1.2 |
| Sockets of a node | 20 on average, 170 at most |
| `status` | 0.18 s |

Half of the idle CPU was Pebble, whose compaction scheduler wakes ten times a second to notice a change in a limit that is fixed here. Both databases now use its scheduler without the ticker.

## The night, in the order met

These runs are a twentieth of the night, or a tenth for the first, with 2,048 backups at once.

1. **Handshakes.** The first night failed: clients gave up on nodes that did not answer. Each gateway sent index rows to every cell, so nodes went from 20 sockets to 177, and handshakes were a fifth of all CPU. Keeping a silent connection instead of dialling again was not enough.
2. **Index routers** ([the index](index.md)) let the nights finish: 2,600 backups in 32 s and 886 core-seconds on the first, and 13 s and 370 on the second.
3. **The index's check of new refs** also went from every owner to every cell: 119,000 calls. Through the routers it is 16,000, and nodes end with 57 sockets on average. One had 571, which is not explained.
4. **One thread for each process**, since the Go scheduler was a quarter of the CPU. With the last change, the first night took 35 s and 731 core-seconds.

On 200 nodes, five nights of 1,040 backups cost 27 to 39 ms of CPU for each backup after the first, restore correctly and leave no duplicate.

## Why it was still slow

A later night then cost 140 ms of CPU for each backup, against 4 ms on 16 nodes. Two things multiplied:

- **Nothing is batched.** The same backups are spread over 60 times as many nodes, so each node sees a request every few seconds and every batch holds one. A backup makes about 450 calls between nodes, against 13: 210 for Raft, 120 to 150 for the index, and 20 each for shards, key shards and clock readings. Those counts include the first night and start-up.
- **A call costs about 500 µs, against 50.** That is all CPU divided by all calls. Each one wakes a process whose caches are cold; a third of the time is in system calls.

It feeds itself: slower nights mean emptier batches, and heartbeats and clock readings run by time and not by backup.

Shards, key shards and the twin alone were about 45 calls for each backup, which already exceeds the 12 ms that a 20 s night allows. So tuning could not get there.

## Bringing small backups together

The model is 200 nodes with 400 backups at once, which gives each cell the same 20 as 1,000 nodes with 2,048. Each night has 2,080 backups, and the figures are for nights 2 and 4. Calls were counted at the receiver, and include the client's four. The machine's load changed a great deal between runs, and calls and CPU both rise with it, so only rows of like load compare.

| Design | Load average | Calls | Raft | Index | Shards and keys | Clocks | Nodes' CPU, ms |
|---|---|---|---|---|---|---|---|
| Before | 650 | 91, 94 | 13 | 30 | 33 | 8 | 49, 47 |
| One front in each cell, lazy Raft, every call held for a 200 ms tick | 750 | 39, 44 | 13 | 8 | 13 | 0.8 | 35, 37 |
| Convoys every 600 ms (58f958c) | 510 | 29, 30 | 11 | 5.5 | 6.5 | 0.7 | 24, 26 |
| Roots share the pack, and the index flushes later (82eae78) | 180 | 19, 19 | 8 | 2.2 | 3 | 0.4 | 12, 11 |
| The beat follows the load (bb4fa73, kept) | Not noted | 30, 30 | 10 | 7 | 6 | | 17, 17 |

An earlier run of the first design, on a quieter machine, cost 27 to 39 ms.

5. **One front.** With more than eight cells, clients begin at their cell's first node, which usually leads too. All fronts then share one index router. That alone cannot fill a batch: a cell gets 26 backups a second, and each of about 15 stages can spare 50 ms, which gathers 1.3.
6. **A tick for every call** halved the calls and saved only a quarter of the CPU. A backup spent seven ticks on its way, so 20 at once made groups of under three, and a sync costs more than a call: syncs were 27% of the profile.
7. **Convoys.** It is better to wait once. Begins wait for a beat of the wall clock, and after that a call waits only until the rest of its convoy have made theirs. A batch also stays open until the goroutines that were woken with its first caller have run; before, the first always left alone.
8. **Lazy Raft.** Entries for learners, and news of commits, wait up to 200 ms unless that node has proposed or read lately. A round is then six calls and not eighteen. Sending to only three of the six other voters would save about three more calls a backup. It was not built, since it thins the margin behind each commit.
9. **Two packs for each convoy.** A Put's pack left just before the roots arrived. It now waits for them. Index owners also took each pause between beats for the end of the night, and wrote a table.

## The thousand again

At 82eae78, 15,600 backups a night, 2,048 at once. The load average reached 1,900.

| Night | Window | p99 | Calls a backup | Nodes' CPU a backup |
|---|---|---|---|---|
| 1, with start-up in its calls | 43 s | 11.4 s | 129 | 58 ms |
| 2 | 20 s | 3.6 s | 45 | 26 ms |
| 3, patches | 23 s | 3.9 s | 53 | 31 ms |
| 4 | 16 s | 3.1 s | 37 | 20 ms |
| 5, with cleanup | 27 s | 6.7 s | 66 | 36 ms |

All 36,192 sampled restores were right. The first night left 2.4% duplicates, and cleanup removed all of them.

That is five to seven times cheaper than 140 ms, though that figure came from a smaller night. It is still twice the budget, or three times with cleanup. With the CPU saturated, a backup took four beats and more, so convoys held about five. Stragglers outlasted their 100 ms, and about two thirds of Raft's calls were heartbeats and doubts, which run by time.

10. **A fixed beat is wrong both ways.** It was too short there. And with 2,048 at once, 600 ms holds any cluster, however fast, to 3,400 backups a second. The beat now doubles from nothing to 1.2 s with the time that the log takes over a Begin, and the other waits scale too. On 200 nodes that spent more CPU for shorter nights: 2.2 and 3.1 s against 3.5 and 3.9, and in three later runs 2.0 to 2.9 s at 19 to 20 ms. **It has not been run on 1,000.**

## Under faults

The first night on 200 nodes in which a leader, and so a front, was killed **failed**, and the benchmark of that hour lost the error. Lazy Raft widens a window that always existed: the node that takes over a commit may not know that it was made. Two bugs lay there, and either could have been the cause. The gateway could deny the commit (7d33061). Or it called the refs stale, the client's abort was refused, and a committed backup was reported as unknown (0878688). Each has a test. With both fixed, three such runs of three passed, with a p99 of 1.0 to 1.9 s.

A history check on 200 nodes, with 12 faults and 19,442 requests, found no violation. Its load was probably too light to form many convoys.

On 16 nodes only the batches that stay open apply. At a fifth of night 5, two runs each, the nodes took 30.2 and 30.3 s of CPU with that and 34.1 and 34.4 without; on the other nights the difference was smaller.

## Balance

In that run the busiest cell took 1.18 times the mean of Begins and 1.11 of index rows. In CPU it was 1.59, for the cell with the router, whose node took 6.9 times a node's mean. The fullest node owns 52 index partitions, against a mean of 33.

**Single partitions miss the aim of twice the mean:** 75 of 16,384 at one site were over it, and the busiest took 2,872 rows against 131. A router already asks once for a chunk that many look up together. What remains is probably the first night's race, in which every upload under way publishes the same popular chunk; rows were not counted by kind.

## Self-clocked convoys, which lost

From here the model is 260 nodes on an eight-core virtual machine, with a tenth of the night and 532 at once. Those machines' speed varied by more than two from minute to minute, so calls are the figure to trust. A convoy now waits at named halts, adds one before its commit is logged, and drops a straggler for good.

| Departure | Calls a backup, night 2 | Of them, the index's | Night 2, s |
|---|---|---|---|
| A beat that follows the load, as before (8 runs) | 25 to 26 | 6.2 to 6.7 | 6.9 to 8.7 |
| When the convoy ahead reaches its last halt (4) | 25 to 31 | 8.0 to 9.5 | 6.3 to 11.0 |
| When it has finished (4) | 27 to 29 | 8.3 to 8.9 | 6.9 to 8.5 |
| Every 700 ms, each front at its own phase (2) | 25, 26 | 8.9, 9.4 | 7.4, 9.1 |
| Every 750 ms, all together (2) | 19, 21 | 4.0, 4.5 | 7.7, 9.5 |

11. The guess was that a convoy which leaves when the last is through needs no controller, and grows as CPU runs short. It held about eight, since the time went in run queues and not at the gate, and fronts out of phase share nothing in the index. It was never landed. The common beat stays, with the halts. Its usual top is 700 ms: 2,048 at once then allow a night of 18 s, where 1.2 s allowed 30.
12. **Every batch of a convoy split in two.** With one thread, the scheduler came back to the batch before all twenty had joined. Yielding until nobody more joins cut the calls to store keys from about 1.5 a backup to 0.8 to 1.0.
13. **Cleanup's night cost up to two thirds more.** Each of a hundred cells had its erasures arrive singly, and every node got to rewrite its one or two segments inside the window. Erasures now start on a beat, and rewrites wait longer. The model could not show a gain from either through its noise.

## The whole night collapses

The first two tries at all 52,000 on 1,000 nodes (9dc4921, 7405aeb) **failed in night 1**, with a fraction of the backups done, a load average of 3,700 in the second, and cells that lost their leaders. Each cause made more work out of slowness:

14. **Everyone dialled everyone.** A first night's claims went from each gateway to each cell, and a doubt of a node in another cell made forty more dial it. Claims and index rows now go through the cell's front to one router, and such doubts stay where they are. This was found by reading, and it was not enough.
15. **Trials of slow nodes.** A call that lags starts a trial of 48 probes, and on a starved machine every call lags. A trace of 380 nodes showed 140 probes and 17 pleas a backup. Rationed, they are 1 to 4.
16. **Convoys stopped when they were needed most.** They formed only at three Begins a second, and a starved front got 2.8. Calls under way now count too, and under overload the beat goes on to 2.8 s.

At 9cdde1d the cluster no longer collapses, and is far from the aim. The machine waited 402 s for its host's processors in this run.

| Night | Window | p99 | Nodes' CPU a backup |
|---|---|---|---|
| 1 | 250 s | 43 s | 121 ms |
| 2 | 71 s | 6.1 s | 33 ms |

The run was stopped in night 3 for lack of time. That is dearer than the 58 and 26 ms of three tenths of a night at 82eae78. It is not known whether the size, the host or a change since is the cause. The model on 380 nodes and 12 cores took 32 ms for night 1, so it misses something. A beat of 2.8 s may also hold itself there: night 2's median was 2.6 s.

Half a night with cleanup, a history check and 50 nodes killed for 40 s took 95 s, and no backup failed. Its restores were stopped for lack of time. The history check ended in a dump of its goroutines, of which the cause was not kept, so it gave no verdict. An earlier one, at 9dc4921 with 50 nodes killed but after the night had failed, found no violation in 11,855 requests.

17. **Popular chunks.** On the patch night, a partition took about 130 lookups against a mean of 5 rows. A router now repeats a hit for 5 s. Over the run above the busiest partition took 531 rows against a mean of 313. The race to publish remains, and so do the drops of its losers, which that run did not reach.

## The disk was the limit

Every model so far had counted calls and CPU. A run of 400 nodes on 20 cores showed those 28% idle, with up to 1,750 threads waiting for the disk.
A backup made 9 syncs, and on this file system a sync is three requests: the data, the inode and a flush. The one virtual disk
takes about 27,000 requests a second on the quiet machine, so a night of 20 s allows 3.5 syncs a backup.
The figures below are from counters added to a build, one run each.

18. **The runtime's monitor thread.** A backup caused about 500 switches between threads, for 18 calls and 9 syncs. Whenever a Go process wakes, that thread
    naps dozens of times for 20 µs. On 400 nodes a night took the nodes 64 CPU-seconds; 47 with 2 ms of timer slack, 52 with batch scheduling, and 44 with both.
19. **Convoys undid themselves.** They made the log quick, so the beat fell, and a quarter of the backups travelled alone. The beat now falls only after five quick readings.
20. **Seven voters synced every round,** which was two thirds of all syncs. A round now goes to three followers, by turns. Item 8 had rejected this for thinning the margin;
    but a commit never waited for more than four copies, and the others follow within 0.8 s, at both sites.
21. **A locked backup had a pack to itself,** in most convoys. One pack for all cut them from 0.12 a backup to 0.09.

With these, the thousand ran its first night in 50, 51 and 69 s and its second in 32 s, twice. The disk was busy throughout, at 6.0 syncs a backup in the second, where a sync took 57 to 180 ms.
A beat fixed at 600 or 700 ms was worse: 60 to 98 s for the first night.

22. **The beat set the rate of syncs.** A convoy costs about 65, however few it holds, so a hundred fronts on a beat of 0.7 s fill the disk by themselves. Each trip then takes two beats,
    and each convoy holds half as many. A convoy now waits for the one ahead. Item 11 had dropped that idea, on a model whose disk was not the limit.
23. **Heartbeats and barriers flushed what was kept back,** for a quarter of all syncs. A heartbeat now overtakes it. The barriers came from holders of key shards, whose logs lagged behind the
    upload's Begin, so that each new shard looked closed. They now look a second later.

The model for these is 260 nodes on eight cores, with a disk capped at 7,600 requests a second, a fifth of the night and 532 at once. Each row ran on a machine of its own.

| Departure | Night 1, s | Night 2, s | Syncs a backup in night 2 |
|---|---|---|---|
| On every beat, as in 5ca9f27 but for the heartbeats | 38.3 | 23.0 | 5.1 |
| Every 1,000 ms | 25.6 | 22.8 | 4.1 |
| On the first beat after the one ahead | 26.1 | 21.4 | 4.2 |
| On the first quarter beat | 28.2 | 22.5 | 4.7 |
| The same, with the router's gaps five times as wide | 26.8 | 21.3 | 4.4 |
| On the first half beat, with gaps 2.5 times as wide | 23.3 | 21.1 | 4.5 |
| Nearly that, with the later look at key shards (427442e, kept; 3 runs) | 23.7 to 25.2 | 20.3 to 20.5 | 4.2 |

24. **The race for popular chunks.** A night began without convoys, and each of its first uploads published the same chunks. Without convoys the busiest partition took
    5.0 times the mean, in three tenths of a night on 400 nodes. A crowd after a lull now starts in convoys, a convoy stores a chunk once, and the router passes on equal rows once. That gave 1.9.

## Where it stands

[The manual](../docs/scale.md) has the figures, at e3d9608. Against 9cdde1d, the first night went from 250 s to 57 (47 in a second run) and the second from 71 s to 29.
Items 22 and 23 cut the disk's requests from 17.6 a backup to 12.4, but the second night only from 32 s to 29, and the first not at all. The disk took fewer a second than before,
and the processors were busy for over half of the night, so both now count.

- **Cleanup's night has a p99 of 11 s.** It was not traced on the thousand. In the model, backups nearly stop for the first ten seconds, while the erasures run, and then recover.
- **The partitions still miss.** The busiest took 872 rows in the first night against a mean of 241, where it took 480 to 840 before item 22. The guess is that a starved first convoy drops its stragglers,
  who then race alone. In night 5 it took 1,077 against 45, most likely as cleanup dropped those losers' copies. A node owns about 33 partitions, so that adds about two thirds to one node's rows.
- **The history check has a verdict,** with no violation, on 1,000 nodes and on 400 (5,214 requests). Its earlier dump of goroutines did not recur, and is not explained.
- **The kills left 4,328 duplicates** of 3 million chunks after cleanup, and 29 of 915,000 on 400 nodes. Without kills there were none. The cause was not traced.

## Left to try

- A convoy still makes about 58 syncs: seven rounds of the log on four nodes, and six shards and six key shards at each site. The twin could log the upload with its pack, and the home its outcome with the next convoy's Begin.
- An erasure costs about as many syncs as a convoy, and shares few of them.
- Cells of 16 would make convoys 1.6 times as large. That changes the cluster and not the code, so it was not done.
- Lookups and publishes in one message would halve the index's calls.
- A paused front delays every new backup of its cell by the client's 400 ms hedge, where it used to delay one in ten.
