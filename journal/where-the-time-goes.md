# Where the time goes

## The question

Before the night is made faster: where does it spend its time at full size, and why are the last backups last?
One machine cannot tell, since there the clients and all 1,000 nodes wait for the same cores.
The smallest cluster that can has 64 hosts a site, where the number of catalog cells reaches its most, as in [the earlier runs](full-stand-in.md).

## The method

1,000 nodes ran on 128 four-core virtual machines, with 20 ms between the sites and eight catalog cells. Twenty eight-core machines each ran
`lockvault bench night --config FILE --nights 3 --every 120s --record FILE` with a seed of its own. That is twenty hospitals: 1,040,000 machines, 40,960 at once.
Their trees are small. Traffic goes through software tunnels, and processors differ by up to a factor of two, so only figures of one run compare.

[`sample_host.py`](trials/sample_host.py) read each host's counters and its nodes' metrics every second, and [`where_time_goes.py`](trials/where_time_goes.py) joins those with the record.
The nodes used 8 cores in all between nights, that reading included.

**The limit** is the largest of three bounds, which are estimates. A backup's 0.6 ms is the sum of unit costs that were timed alone, with half as much again for cold caches: the handshake 112 µs, applying on all replicas 68, checking chunks 60,
moving and writing bytes 55, syncs and calls 20, and the index, tree and keys 77. No bound counts the tunnels or the other tenants.

| Bound | A later night | A first night |
| --- | --- | --- |
| The nodes' 512 cores, at 0.6 ms a backup, and 7 ms more for each new MB of a first night | 1.2 s | 1.5 s |
| The generators' 160 cores, at 0.3 ms a backup, and 0.7 with a first night's bytes | **2 s** | **4 s** |
| 25 backups in a row, of three crossings and three short round trips each | 1.7 s | 1.5 s |

## Before the new commit path

This is one run of 4d042949. Two generators played their first night ahead of the rest, so that column has 936,000 backups.

| | Night 1, all new | Night 2 | Night 3, a patch day with 104,000 erasures and cleanup |
| --- | --- | --- | --- |
| **It took, s** | **110** | **99** | **149** |
| The limit, s | 4 | 2 | 2 |
| Half of the machines had finished, s | 59 | 33 | 54 |
| 90% had, s | 101 | 74 | 107 |
| The long tail, s | 10 | 25 | 42 |
| A backup: the median, the p99 and the slowest, s | 3.1, 20, 51 | 1.6, 30, 65 | 1.9, 47, 119 |
| Calls repeated | 8,203 | 58,326 | 90,830 |
| *The hosts, up to the 90%* | | | |
| Computing | 16% | 16% | 18% |
| In the kernel, which sends through the tunnels and writes | 27% | 22% | 22% |
| Waiting for a disk | 2% | 2% | 2% |
| Taken by other tenants; on the worst host | 13%; 57% | 10%; 56% | 10%; 57% |
| **Idle** | **42%** | **50%** | **48%** |
| The disk was busy; a host sent, MB/s | 22%; 14 | 17%; 7 | 20%; 6 |
| The nodes' CPU a backup, ms | 16 | 10 | 15 |
| The generators were idle | 54% | 61% | 59% |
| *A backup's mean wait up to the 90%, ms* | | | |
| Outside its group: connecting, Hello, sending and checking | 294 | Lost in the sampling | 159 |
| In the queue for a group | 244 | 549 | 637 |
| Preparing | 792 | **1,575** | **2,202** |
| Of that, side by side: the log; the index's lookup | 95; 364 | 627; 444 | 744; 353 |
| And then: the pack; the twin; claims; keys | 294; 212; 202; 70 | 389; 378; 13; 58 | 660; 864; 169; 84 |
| Committing | **2,849** | 734 | 1,088 |
| Of that, in turn: R19's answers; the log; the decision | 156; 106; 344 | 188; 160; 358 | 289; 243; 524 |
| And building the records | **2,243** | 28 | 32 |

**The machines mostly waited, and for a few others.** The last backups were no larger than the rest: 0.9 to 1.1 times the mean.

- **Night 2: two hosts of 128 held 34% of all the waiting.** Each had an entry node of two catalog cells, and was 6 to 8% idle. Those nodes' replicas fell over 10 s behind the log,
  so each of their groups waited for its own opening to be applied. They went on taking backups. 71% of the slowest 1% had repeated a call. Those hosts had more work, and were not slower: other tenants took 13 and 15% of them.
- **Night 3: the slowest 1% waited for others.** Three quarters of them were in two cells of one site, whose worst entry nodes stood on hosts that were a third idle, and waited for packs and for their twins.
- **Night 1: over half of a backup's time went to building its record,** which should take microseconds. By reading, a source's first backup asks two or three other catalog cells for earlier ones,
  in case release 0.3.0 had moved it, and a group asks for 24 members in turn. With two generators alone it was still a third.
  A new cluster now notes that no such release has run it, and asks nobody. An upgraded one [finds that out](races-of-first-backups.md#sources-that-were-never-moved).
- 59% of the nodes' CPU in night 2 was on nodes that took no backups: they apply the logs, and hold the index and the packs.

**The run failed at its end.** No backup failed, and three generators found their listings and 336,960 restores right. The other seventeen ended with exit 5 in one restore each.
Under 40,960 restores at once, one catalog cell changed its leader three times and its members ten times in a minute, and a lease could not be renewed meanwhile. No restore gave a wrong byte.

Issuing the 1,040,000 credentials took four minutes.

## After the new commit path, and the routing around slow nodes

The questions are the same. Do the waits at a few entry nodes go, do restores ride out an election, and what bounds the night then?

The first set of machines was gone, and other tenants took more of the second. So that set ran 7fa308a5, and then 4d042949 again on emptied disks, with the same seeds. Each is one run.
One generator of the new build and three of the old began their first night late, and are left out of it.

| | Night 1, before | Night 1, after | Night 2, before | Night 2, after |
| --- | --- | --- | --- | --- |
| Backups | 884,000 | 988,000 | 1,040,000 | 1,040,000 |
| **It took, s** | **200** | **150** | **Stopped unfinished, after about 280** | **102** |
| The limit, s | 4 | 4 | 2 | 2 |
| Half of the machines had finished, s | 104 | 74 | | 44 |
| 90% had, s | 180 | 132 | | 85 |
| The long tail, s | 20 | 19 | | 17 |
| A backup: the median, the p99 and the slowest, s | 5.8, 30, 69 | 3.1, **43, 118** | | 2.3, 20, 39 |
| Calls repeated | 35,823 | **363,050** | | **356,012** |
| Chunks stored twice, until cleanup | 0.2% | **1.1%** | | 1.0% |
| *The hosts, up to the 90%* | | | | |
| Computing | 14% | 14% | | 15% |
| In the kernel | 22% | 26% | | 25% |
| Waiting for a disk | 2% | 3% | | 3% |
| Taken by other tenants; on the worst host | 19%; 67% | 18%; 66% | | 18%; 62% |
| **Idle** | **43%** | **39%** | | **39%** |
| The disk was busy; a host sent, MB/s | 22%; 8 | 32%; 11 | | 31%; 6 |
| The nodes' CPU a backup, ms | 26 | 19 | | 12 |
| *A backup's mean wait up to the 90%, ms* | | | | |
| Outside its group, now with the door | 510 | 1,860 | | 486 |
| In the queue for a group | 454 | 990 | | 872 |
| Preparing | 1,082 | 1,845 | | 1,114 |
| Of that, side by side: the log; the index's lookup | 107; 491 | 99; **1,048** | | 189; 481 |
| And then: the pack; the twin; claims; keys | 374; 277; 362; 100 | **1,082**; 209; 228; 87 | | 590; 316; 38; 69 |
| Committing | 5,553 | 556 | | 990 |
| Of that, in turn: R19's answers; the log; the decision | 641; 112; 429 | 83; 106; 329 | | 152; 208; 575 |
| And building the records | 4,371 | 38 | | 55 |

The old build's second night gives no figures, since a generator writes its record only after a night. Its restores were not compared. A backup that raced two nodes is counted at both.

**No few nodes set the pace any more.** The worst entry node had 5% of the waiting in night 2, and the worst four 14%, against 34% on the first set. Building records has gone from a first night.

**The night is still fifty times its limit, and the machines still mostly wait.** These stand in the way, the largest first:

1. **Every step is slow, most likely for want of a processor.** A round of the log takes 200 ms and a decision 575, where the network needs 2 and 25. Some thread waits for a core 38% of the time on a host that is 39% idle.
   The worst entry nodes' hosts are 20 to 30% idle, other tenants take a sixth, and the tunnels are in every call. A backup costs the nodes 12 ms here against about 4 on one machine, and that gap has not been profiled.
2. **Demotion now flaps.** The nodes logged 2,334 demotions, 380 changes of members and 52 hand-overs, against 9, 26 and 1 in the old build's shorter run. 41 nodes were demoted before any backup had begun.
   Each demotion hangs up on the node's clients. Every one of night 1's slowest 1% had repeated a call, and 69% were in one cell whose entry nodes were demoted by turns. [An earlier attempt](full-stand-in.md#the-second-visit) failed alike.
   It is not known whether demotion gains more than it costs here: no run had only that switched off.
3. **A first night's lookups and packs** take twice and three times as long as before, now that more backups reach them at once.

**Night 3 failed.** Twelve generators ended with exit 5 or 6 in an erasure, each after a node had hung up on it. No backup failed. The other eight finished, and found their listings and 898,560 restores right.
Cleanup left 195 duplicates among 65 million chunks. A client counted the time that a node had worked on its call against its patience, so two hang-ups ended any slow command.
It no longer does, which a test in simulated time shows. That has not run at this size.

## The hosts, or the code?

Release 0.6.0 played the second night in 28 s, at 3.4 ms a backup, on [another set of machines](full-stand-in.md#the-third-visit). The runs above took 100 s, at 10 to 12 ms.
Is that the hosts' noise, or did 0.7.0 or this release lose something that one machine does not show? Does demotion gain more than it costs, and where does the kernel's quarter go?
A quarter of the machines can answer, if all the builds run on one set.

It had 250 nodes on 32 hosts, and five generators with 10,240 backups at once. Every run was stopped before its listings and restores, so **no answer was compared**. No backup failed.

| In this order | Backups a second, in later nights | The nodes' CPU a backup, ms |
| --- | --- | --- |
| 0.6.0 | 9,200 | 3.7 |
| 22270eac without demotion, twelve minutes later | 5,700 to 6,100 | 4.5 |
| 0.6.0 again, with only three of the generators in step | About 4,900 | About 4.9 |

**It is the hosts.** The same release lost nearly half of its pace on one set within twenty minutes, so only runs that alternate can be compared. Nothing shows a loss since 0.6.0, and nothing shows a gain.
Five to eight of the 32 hosts lost a quarter to three quarters of their time to other tenants. Two of the four catalog leaders stood on the worst two. Each group needs some of those hosts at several steps in a row, so the others were half idle.
Of the samples that were not idle, the nodes had 63%, and the tunnels and their kernel threads 31%. No part of the nodes stood out: applying took 15%, the scheduler 10% and handshakes 9%.

Then one running cluster of d6895fc2, whose demotion no longer hangs up, played five nights with [the watch](slowness-as-routing.md) switched off and five with it on. These are the later nights, of 130,000 backups each.

| | Off, three nights | On, five nights |
| --- | --- | --- |
| It took, s | 19.8 to 20.8 | 21.5 to 27.7 |
| A backup's p99, s | 2.7 to 3.8 | 4.7 to 6.8 |
| Calls repeated | 0 | 2,500 to 13,400 |
| Taken by other tenants | 16 to 20% | 16 to 23% |
| In the kernel; the disk was busy | 19%; 18 to 20% | 24 to 25%; 30 to 36% |

**Demotion still cost more than it gained.** Some node of every cell always lagged, so the probes and their syncs ran all night, and took a tenth of every host. There were 121 demotions in 200 s.

## With a budget for the watch, and with power cuts

The questions are those of [the first visits](full-stand-in.md). Do 1,000 nodes take 50,000 commits a second, at 80% of four times a quarter of the machines? With one host starved and another destroyed, is the p99 within twice a healthy night's?
And does a power cut lose anything? No release had had one on separate machines.

One set of machines ran 76f9156d, first the quarter and then the whole, at `--scale 0.5`. That is half the machines of the runs above, with as many at once. A trial build held the generators between nights, and could switch two things while it ran.
It lacked 49c3d44d, which keeps a cancelled call from sending a buffer that is being reused.

**The quarter** was stopped before its restores. These are the median generator's nights of 130,000 backups, in this order.

| Night | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Switched | Nothing | Hedges without a ration | No watch | Nothing | Hedges without a ration | No watch | Nothing |
| It took, s | 17.4 | 17.6 | 14.9 | 15.8 | 21.4 | 19.2 | 14.9 |
| The p99, s | 4.9 | 4.7 | 2.9 | 2.8 | 4.5 | 5.9 | 5.0 |

The watch no longer shows a cost, and shows no gain either, within a noise of a fifth. More hedges did not help, so the ration stays.

**The whole** had 520,000 backups a night. The limits are half those above, since the generators' cores bound them.

| | 1, all new | 2 | 3 | 4: a host is starved, and another destroyed | 5: erasures, cleanup and two power cuts |
| --- | --- | --- | --- | --- | --- |
| **It took, s** | **57** | **42** | **59** | **58** | **91** |
| The limit, s | 2 | 1 | 1 | 1 | 1 |
| Half of the machines had finished, s | 31 | 13 | 12 | 15 | 18 |
| 90% had, s | 49 | 22 | 23 | 28 | 33 |
| The long tail, s | 9 | 19 | 36 | 31 | 59 |
| The median generator took, s | 55 | 23.5 | 26.9 | 31.7 | 86 |
| Its p99, s | 23 | 6.1 | 6.6 | 9.9 | 14 |
| A backup: the median, the p99 and the slowest, s | 2.5, 23, 49 | 1.5, 7.6, 17 | 1.4, 11, 34 | 1.8, 11, 50 | 1.8, 14, 34 |
| Calls repeated | 67,502 | 10,648 | 13,678 | 25,275 | 34,034 |
| *The hosts, up to the 90%* | | | | | |
| Computing | 14% | 14% | 14% | 13% | 15% |
| In the kernel, which sends and writes | 22% | 22% | 22% | 21% | 22% |
| Waiting for a disk | 2% | 2% | 2% | 2% | 2% |
| Taken by other tenants; on the worst host | 18%; 66% | 18%; 64% | 21%; 65% | 16%; 64% | 15%; 62% |
| **Idle** | **43%** | **44%** | **40%** | **48%** | **46%** |
| The nodes' CPU a backup, ms | 12.1 | 5.7 | 5.9 | 6.4 | 7.4 |
| *A backup's mean wait up to the 90%, ms* | | | | | |
| Outside its group; in the queue | 1,253; 604 | 235; 352 | 362; 355 | 313; 487 | 759; 464 |
| Preparing | 1,331 | 591 | 621 | 796 | 699 |
| Of that: the index's lookup; the pack; the twin | 764; 925; 247 | 270; 269; 185 | 240; 295; 203 | 460; 258; 165 | 397; 202; 155 |
| Committing | 574 | 615 | 459 | 650 | 696 |
| Of that: R19's answers; the log; the decision | 205; 107; 237 | 207; 114; 259 | 70; 112; 236 | 309; 102; 199 | 290; 122; 261 |

| Question | Aim | Answer, by the median generator |
| --- | --- | --- |
| Commits a second | 50,000 | **19,300 and 22,100** |
| Of linear growth | 80% | **59 and 67%** |
| The p99 with a starved and a destroyed host | 2 times | 1.5 times. The healthy nights already had hosts that lost two thirds of their time. |

**Why the last were last.** The long tails of nights 2 to 4 are one to three generators, which lose time to other tenants too. In each of those nights at least sixteen of the twenty ended within 2 s of each other.
Night 5's is the benchmark holding its last backup until cleanup has run. Inside the cluster, the slowest 1% were of usual size, and in nights 1, 2 and 5 over half were in two catalog cells of the eight.
**The entry nodes of those two cells share their hosts,** as do those of two more, while over half of the hosts have none. Spreading the catalog cells over the hosts is the next thing to try.

**What stands in the way** is as before: the machines mostly wait. With 40,960 at once, 50,000 a second needs a mean of 0.8 s, and it is 1.9. No step has more than a fifth of that.
By the same measures, night 2 on an earlier and equally noisy set had a decision of 575 ms, a pack of 590, a queue of 872 and 12 ms of CPU. Those have about halved, though two sets of machines compare only roughly.

### The power cuts

In night 5 the host of cell 0's leader lost power, and 16 s later another host of that site. Each started again after 5 s. About fifteen seconds after the night's last backup, all 127 hosts lost power at once.

**No backup failed or was lost.** With the destroyed host still gone, both sites listed the 2,548,000 backups that had not been erased, and all 1,206,400 restores were right. Two things went wrong.

- **One site's cell 0 did not serve for about two and a half minutes,** and the other's for a minute and a half. Most other nodes served within 10 s. Meanwhile `status` said that the cell had no leader and that some data was unreadable, though its log had one and nothing was missing.
  By reading, a starting cell 0 logs every credential of its twin again (`copyRegistries`), and there were 520,000. That was one of [two causes](bugs/F415-slow-start-of-cell-0.md), and both have since been mended.
- **Three nodes of one cell reported a damaged shard** twenty seconds after the start, two of them of one pack. That site then had up to 882 packs short of a shard with all its nodes up, and repaired them.
  The reports were most likely [false](bugs/F410-wiped-shard-reported-damaged.md). The count may be of nodes that answered late during the restores, but that was not shown.
