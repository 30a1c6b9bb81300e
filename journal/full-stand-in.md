# The full stand-in on separate machines

## The questions

On one machine, 1,000 nodes share 32 cores with their clients, and have two catalog cells. That cannot answer these:

1. Do 1,000 nodes take 50,000 commits a second, and is that 80% of four times what a quarter of the machines take?
   The index's hub and the collector of rounds are each one node of a site, so either may be the limit.
2. Does a night on 60 GB of sources, with a million machines, lose nothing when a whole host goes at its peak? How long do backups wait?
3. Do large backups and restores grow at 80% of linear?

The smallest cluster that answers them has 64 hosts a site, since that is where the number of catalog cells reaches its most, eight.

## The set-up

Hosts are four-core virtual machines with about eight nodes each, and 20 ms between the sites. The quarter has 32 hosts, 250 nodes and five eight-core generators.
The whole has 128, 1,000 and twenty. Each generator runs `bench night --config` with its own seed and 2,048 backups at once.
Traffic goes through software tunnels, which took about a quarter of the CPU in use. Some hosts lost over half of their cores to other tenants.
Every figure is one run, and only those of one set of machines compare.

## The quarter

At 6974e1e0 and full scale, the nights of 260,000 backups took 85, 29 and 28 s, the last with cleanup. All listings and restores matched.
The nodes used under a third of their cores, and the median backup took 0.9 s. So something made them wait.

These ran on a second, faster set, with 104,000 backups a night.

| Trial | First night, s | Later nights, s |
| --- | --- | --- |
| As it was | 30.6 | 6.7, 6.9 |
| At most 128 backups in a group | | 7.7, 7.5 |
| At most 48 | | 9.5, 13.5 |
| No holding back of the next group | | 8.2, 9.4 |
| Eight entry nodes a cell from the second night | 23.5 | 7.3, 6.7 |
| Four catalog cells, not two | 28.2 | 8.4, 8.4 |
| Four, with a hub for each | 27.4 | |
| Two, with a hub for each | 19.6 | 8.0, 8.4 |
| **One hub, whose callers take turns, on a node that takes no backups** | **18.1** | 7.9, 7.7 |

The first guesses were that groups were too large to overlap, and that too few nodes took them. Both were wrong.
The first night of the fifth row ran the unchanged code, so first nights vary by a quarter.

Dumps of goroutines then showed three quarters of a first night's groups waiting for the index, and 800 callers waiting for the mutex of a hub that held it a tenth of the time.
On a busy host each waiter must get a core before it can pass the lock on. One goroutine now runs the callers' work in turn. The hub was also often an entry node, and no longer is.
Those two changes were not timed apart. Later nights wait a little at every step, and gained nothing.

## The whole

With 416,000 backups a night, on the second set and 111 more machines.

| | First night, s | Its nodes' CPU, s | Second night, s | Backups a second | Of linear |
| --- | --- | --- | --- | --- | --- |
| One hub for eight catalog cells | 67.0 | 10,579 | 26.2 | 15,900 | 30% |
| **One for every two** | 47.1 | 5,775 | 17.6 | 23,700 | 45% |

A hub works through about 500,000 new chunks a second on these machines. Past that it forgets offers before their owners have them: the first night sent 27 GiB between the sites,
and 14 with four hubs. The price is 17 more calls for a large pack on eight cells, 61 in all.

In the second row, two entry nodes each had 6,000 backups waiting on hosts that were half idle. Both called their twins on one host, which was losing 58% of its cores, and had not been demoted as slow.
**So one starved host of 128 set the pace.**

In a fourth night, with erasures and cleanup, the host of cell 0's first node was cut off as the night began. That night took 32 s, against 22 s for the third. No backup failed, and the slowest took 28 s.
That run was stopped before its restores.

| Random bytes, four files of 1 GB on each generator | The quarter | The whole | Of linear |
| --- | --- | --- | --- |
| Backup, GB/s, until the last had ended | 1.03 | 2.93 | 71% |
| `cat` of each, compared with its source | 1.42 | 4.26 | 75% |

The quarter's 560,000 restores took three minutes. 8% of the nodes' CPU then went to `CountUndecided`, which steps over the deleted intents of the night in Pebble for each restore. That [has been mended](index-refills.md#scans-of-emptied-tables).

## The second visit

Question 2 was still open at full size. There was also a new one: does the night keep its pace once a node that is starved of CPU is demoted?

It ran a752305d with the demotion (a2e3dc86), on a third set of machines, of which a quarter lost a core or more to other tenants. **The run failed.**

| | Backups | Window, s | p99, s | Nodes' CPU, s |
| --- | --- | --- | --- | --- |
| The quarter, nights 1 and 2 | 104,000 | 30.1 and 14.4 | | |
| The whole, night 1 | 1,040,000 | 199 | 19 | 29,250 |
| Night 2, in which four generators were a night ahead | 1,040,000 | 96 | 37 | 13,215 |

No backup of those nights failed. A host was destroyed 13 s into night 3. Sixteen generators then ended within about a minute, because their `gc` exited 5 with "it has no leader", so no restore was compared.
In the two cells that were traced, the cause was not the lost host. A leader had just been demoted, and was handing over.

In nine minutes the nodes logged 214 demotions, 66 hand-overs and 386 changes of members. The first visit had 5 demotions and 26 changes, with a host cut off.
On hosts that are all short of CPU by turns, each change costs more than the slow node did. The demotion was removed.

**It is not known how much of the slowness was the demotion's.** The machines were noisier, and the build also had stints and a shorter patience in a rush. No run on this set was made without it.
A profile of night 2 shows one more cause. With 52 million chunks, the index's owners took 20% of the busy nodes' CPU, against 2.5% with 21 million, nearly all of it in single reads from Pebble under their write lock.
Those were [rebuilds of the index](index-refills.md), which late records had set off.

## The third visit

Question 2 is still open at full size, now without the demotion, and with missed records of the index sent again. Questions 1 and 3 are asked again of the code that is to be released.

It ran 8e017985 on a fourth set of machines. **The run passed:** no backup failed, and all listings and 2,246,400 restores matched, with the host still gone.
The generators were held between nights until all had finished, so that their windows coincided.

| 1,040,000 backups | Window, s | Median, s | p99, s | Slowest, s | Retries | Nodes' CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| Night 1 | 75.1 | 1.9 | 18.7 | 52 | 2,331 | 10,360 |
| Night 2 | 28.4 | 0.9 | 5.0 | 12 | 2,326 | 3,501 |
| Night 3, with cleanup, and the host of cell 0's first node destroyed after 15 s | 63.2 | 1.2 | 26.7 | 54 | 12,078 | 7,048 |

Night 2 is 36,600 commits a second, against an aim of 50,000. The machines differ from the second visit's, so the gain cannot be divided among the changes.
The nodes logged 12 changes of members, where that visit had 386.

Some backups waited for most of a window, while the median host was half idle. That tail was not traced. The worst host lost 60% of its busy time to other tenants, as did the one that set the first visit's pace.
In a profile of a quarter of the hosts in night 3, no index was being rebuilt. The largest cost was the index's purge, which scans all of a node's entries: 20% of the nodes' CPU. It is the next thing to mend.

The quarter and the large files were not run again, so growth is known only from the first visit.
