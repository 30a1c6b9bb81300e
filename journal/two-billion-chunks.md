# A sweep of two billion chunks on real nodes

## The question

The brief's first failure at scale is a sweep over two billion chunks, while 50,000 clients get hits on those that it has condemned. So far only generated records have been swept at that size, with no log, index or network.
One machine holds 50 million real chunks at most, since each takes about 830 bytes over both sites. So only separate machines can answer this:

**With two billion chunks on 1,008 nodes, a tenth of them erased, 50,000 uploads using pieces of that tenth, and a host lost meanwhile, does a cycle take under five minutes? Does no backup fail, does the p99 at most double, and does each site alone then restore all that was kept?**

The store needs 1.7 TB and a host has 24 GB to spare, so 126 hosts are about the fewest that leave room for compaction.

## The answer

**Two billion were not reached. The largest store that was swept had 501 million chunks.** The fill stopped it, and not the sweep: at 0.6 to 0.9 million chunks a second the whole needed 40 to 55 minutes,
and the machines were to be had for 44 in all. Twenty of those went on a start and two failed tries at a faster fill. So there was no rehearsal at a tenth either.

| Aim | At a quarter of the size |
| --- | --- |
| A cycle of under five minutes | Met. The two cycles took 12 and 31 s, and `gc --wait` 96 s. |
| No backup fails | Met, for 100,000 in the two crowds and 16,500 of a steady load. |
| The p99 at most doubles | **Missed.** The steady load's rose from about 1.3 s to between 3.2 and 9.0 s, for 85 s. |
| Each site alone restores what was kept | Met. Each gave every byte of 1,800 streams with the link cut, and listed none of the 200 that were erased. |

## The run

There were 1,008 nodes in 42 cells a site, all of them catalog cells, on 126 virtual machines of four cores with 20 ms between the sites. A sixth of their CPU was stolen on average, and on some up to two thirds.
The crowd ran on one machine of eight cores, and the steady load on another. It is one run.

```sh
lockvault --config C bench sweep fill --stored 500000000 --share N --shares 126 --at-once 4   # on each host
lockvault --config C bench sweep steady --stored 500000000 --rate 50 --for 330s
lockvault --config C bench sweep --stored 500000000 --pause 12s
lockvault --config C bench sweep check --stored 500000000 --site SITE --share N --shares 63   # on each host, with the link cut
```

| Seconds from the start of `gc --wait` | |
| --- | --- |
| 13 | Both sites have condemned the tenth. |
| 17 | A host with eight of the first site's nodes is destroyed. Two other nodes had been stopped during the fill. |
| 28 | A status shows the first cycle's end, and the 50,000 uploads go. They rescue 299,257 and 297,923 chunks, and 164 of them send 587 KB again. |
| 51 | Both sites have reclaimed. |
| 96 | 49.9 million chunks are off the disks at each site. Two seconds later the index is seen to have dropped them. |

| | Median, s | p99, s |
| --- | --- | --- |
| The quiet crowd | 59.8 | 65.6 |
| The racing crowd | 16.6 | 29.0 |
| The steady load before cleanup, in periods of 5 s | 0.3 to 0.5 | 0.7 to 1.7 |
| Its three worst periods, at the end of the quiet crowd | 0.6 to 1.1 | 2.6 to 4.3 |
| From 7 to 92 s into cleanup | 0.4 to 4.8 | 3.2 to 9.0 |

The crowds' ratio says nothing. The quiet one came first and was the slower, while the hosts were 44% idle. The generator's own machine or its first connections may be why, and that was not traced.

### What bounds the p99

The nodes used 20,200 CPU seconds in those 98 s, where the steady load alone would have taken 6,000, or 11,400 with the uploads open. Hosts were 17 to 37% idle on average, and the slowest had nothing to spare.
Up to the end of the checks, nodes logged 492 demotions and 1,275 times that they had found a leader, and index owners caught up 143 times, so some had missed calls for 5 s. The run cannot part the crowd, the lost host and the sweep.
The first slow backups began before the host was lost and before the crowd went, as the first cycle ended. The second then asks each of the 50,000 open uploads for a checkpoint. The last came during the drops and the compaction.
No change was tried against this. The next run should have the steady load and the sweep alone, and then add each of the others.

## Fifty million on one machine

Twenty-four nodes ran on three cores of a busy machine, with 43 GB in memory and 5,000 uploads. Two of one site's twelve nodes were killed as the uploads went. No backup failed or was damaged, and the crowd's p99 went from 13.4 to 16.1 s.
The cycles ended after 7 and 25 s, but `gc --wait` took 330 s and the nodes 990 CPU seconds. A steady load of 20 backups a second waited up to 78 s meanwhile, since the cores were full. Repair is not the main cause: the site that lost nothing used 620 s from the end of the fill to the last restore.
That run was ended before its restores from each site alone. With five million chunks on 48 nodes, those passed.

## What bounds the fill

A chunk cost the nodes about 200 µs over both sites, against 36 on one machine. Half of the hosts' busy time was the kernel's, and they were still 40% idle. Four times the streams at once gained a fifth.
Each query and each pack needs all 21 hubs of its site, and a hub is passed over only when it is dead. So I take the hub on the slowest host to set the pace of all. That is not proved.
At each look some hub's host had half to two thirds of its CPU stolen, and next to none idle. Stopping two such hubs gained nothing that lasted, and after the first the stand-in's host was as slow. A third of a hub's time goes on its map of recent offers, in one goroutine. A hub that is slow should lose its part to the next, which was not built.

| Tried | Result |
| --- | --- |
| Spreading the hubs over the hosts | I had read from the map that they all lay on five. A cell's list of members is rotated, so they never did. The run had this change, and it was then taken out. |
| [A build that skips lookups and offers](trials/fill-without-lookups.patch) while a file exists, for the fill alone | Twice the cluster broke down, with thousands of elections. Nothing waits for a record, so offers are all that slows uploads down to what the owners can take. Records that are missed are then sent again straight to each owner, which I take to be what swamped the hosts. |

The first of those tries began with a restart of all nodes, at 349 million chunks. They were not healthy 65 s later, for a reason that was not traced. The restart also ended the open uploads, and their repeats stored 28 million chunks twice.
That showed a fault: each node's report asked the directories about all of its second copies, and one `status` then took five minutes and a quarter of a host's CPU. A report now asks about 2,048 at most.

A retry with the product's own build needs about an hour of such machines for the fill, or fewer and larger hosts that nobody steals from.
