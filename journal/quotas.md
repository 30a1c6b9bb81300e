# Quotas in a deduplicated store

## What to charge
| Measure | Trouble |
| --- | --- |
| The sum of logical sizes | Thirty identical nightly backups cost thirty times one. |
| Bytes newly sent | A chain of backups with `--keep 1s` forgets each charge while the newest keeps all the data. |
| The exact union of a source's refsets | Every refset of the source is read at each commit. |
| What a backup adds while its parent exists, and all of it afterwards | An upper bound that needs no update when a backup goes. But one erasure request charged each redacted copy whole, enough to stop a server's backups, and a thinned history fared no better. |
| That bound, and when it would refuse, what each backup adds to the one before it | Chosen. It covers the union in any order, and is measured only when it matters. |

Passing a removed backup's charge on to the next one would spare the measuring, but the next one need not be its child: two uploads can share a parent, and the
small one would take the charge while the large one kept the chunks.

## A wrong first version
The first version added up the sizes in the tree's pointers while the gateway surveyed it, and passed its tests. But only tree chunks are read at commit. A data
chunk's size is the client's word, so the very machine that a quota is meant to stop could write 1 for each. Sizes now come from the packs' tables, for the difference from
the parent only.

## Cost
In 0.2.0 a quota on every source made the night a fifth to a quarter slower. Each commit read the tables of the packs that it added to and dropped from, and scanned the
source's backups. Batching the reads across commits had hidden this in a noisy run; a profile showed it. The shares below are of the nodes' samples in one night of
`bench night --scale 0.4` with a quota of 1 GiB, one run each on a shared 32-core machine.

| Version | Reading tables | The rest of the quota |
| --- | --- | --- |
| 0.2.0 | About 10% | 5.1% |
| A small backup is charged its packs' whole sizes, which the directory has, and is measured only when that matters. The scan uses a snapshot that commits share for 250 ms | None | 5.3% |
| In place of the scan, each backup carries the source's running sum | None | 1.2%; 3.8% with a quota of 16 MiB |

The shared snapshot was a wrong guess, and was not kept. The cost was not the number of sorts, but placing every new key in the order once on each gateway.

The rough charge changes no verdict. It is used only while half of the quota stays free, and a refusal or `quota show` measures the rough backups from their refsets.
The running sum misses backups that commit side by side, and a hostile source could do nothing else. So each node trusts it for at most a 64th of the quota, or 16 backups,
before it scans. A source that is near its quota pays what all did before.

| Not built | Why |
| --- | --- |
| Sizes in the grants | They cover what an upload wrote, but not what it claimed or dropped. |
| A cache of the packs' lengths | Every gateway would still read each new pack's whole table once. |
| A counter for each source in the catalog | Sixteen replicas would write it, and in a rolling upgrade the old ones would not. |

### A cost that was not the quota's

Timed on an idle machine, nights 1, 2 and 4 were then no slower with a quota, and nights 3 and 5 still a quarter slower. The load generator, which runs none of this code, needed a third more CPU on them.
Setting a quota makes a new version of the map. A client that heard of one fetched it from some other node, at the price of a second handshake, and the benchmark's
clients forget a cached map every other night. A real fleet would have paid that every night, since the cluster's date is in the map.
A client now fetches the map over the connection that it has, and a backup does so only for a change of shape or settings, or every 16 days for the date.

## A running account

The scan was bounded by a limit of 20,000 backups, and a database's log reaches that in a month ([N19](bugs/N19-quota-counted-backups.md)). These ways to drop the limit were weighed. Only the last was built.

| Option | Cost of a commit among N backups | Verdict |
| --- | --- | --- |
| Keep the scan | N reads, once in 16 commits, and always past half of the quota | It grows. |
| Each node remembers a sum, and the log counts what was added since | One read, but N at each start, and at each commit of a source that lives at its limit | It grows just where it hurts. |
| Each node keeps all the shares in memory, fed by the log's events | N at each start, and about 130 bytes a backup on every gateway | Every node would measure again. |
| A sum in the log, with each backup's share and what has been measured | A few rows | Chosen. |

What is charged has not changed. The sum is two bounds, and a commit measures only if its verdict lies between them. The results go into the log, so a share is measured once, and once more if its base goes.
The objection to a counter, that old replicas would not write it, went with the full stop for this upgrade and the format level after it. The trust in the last backup's sum went with the scan.

A source with over 1,024 backups gets no rough charges. Otherwise half a quota of them would wait for the one commit that first passes the bound.

A site that finds the source reserved by the other now reserves too, even under half of the quota. Reasoning showed that two uploads of one name could otherwise each wait for the other: one holds the name, and one the quota.

Through the command line, 21,090 segments were archived under a quota at a steady 37 to 58 a second, on three cores that process starts kept busy. `quota show` took 138 ms among 25,000 backups.

The extra rows did not show in `bench night --scale 0.1` with a quota of 1 GiB, but the runs were too noisy to show a few percent. They alternated on three cores of a busy machine, and a time limit cut the last one off.

| Version | Nodes' CPU, seconds | Night 5, seconds |
| --- | --- | --- |
| The scan | 225, 216, 191 | 12.4, 31.9, 7.8 |
| The account | 177, 213 | 8.4, 8.4 |

## The exact rules

[The manual](../docs/quotas.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### When a source is refused

The warning ends when the source has a newer backup or another quota, or 36 hours after its last refusal. Each node remembers the last 32 sources that it has refused, until it restarts.

### Sources without a quota

Locked backups cannot be erased to make room, so one limit holds without any quota. Once a site is over 80% full, a source that is charged more than a tenth of that site's space
can add no locked backup, and can neither set nor lengthen a lock by a repeat of `--once` or over S3. It exits 5, and gets the warning above. A node goes by figures that are up to a minute old. Add space, or give that source a quota, which takes this limit's place. Backups without a lock are not limited, and nor are the locks that policies and officers set.

### What is charged

Sizes are of chunks as stored: compressed, but before erasure coding. The servers read them from the packs. Chunks shared with other sources are charged to each.

The oldest backup is charged all of its distinct chunks, and each later one those that it adds to the one before. Each costs 4 KiB more, or the size of its paths, labels and list of chunks if that is greater.
That covers all that the source keeps alive. Backups that are [parked](../docs/site-away.md) count too, at either site once the two are in touch.
A backup that gives up [second copies](../docs/cleanup.md) of chunks is charged for the first ones, so it does that for a sixteenth of the quota at most, and only while the source stays within half of it.

Each site keeps a running sum for the source, so a commit costs the same however many backups there are. Some backups are in that sum only as an upper bound: small ones
that were far from the limit, those that were made without a quota or were redacted, and those that have lost the one before them. They are measured by `quota show`, and
when a commit does not fit under the bound. That reads the tables of their packs, so it is slow for a source of many terabytes, but the result is kept.

A source that already has backups when it gets a quota has them counted at its next commit or `quota show`, once at each site.

### Limits

- Measuring needs the cells that have the packs, at one site at least. While one is down at both, a commit that does not fit under the bound exits 5.
- Release 0.3.0 moved sources to added cells. Such a source is charged the sum of its accounts in all its cells, so a chunk that it has in two of them counts twice. To find them, a source's first commit under a quota asks the few catalog cells that it may have had, and needs each at one site at least. Later commits ask only while those cells have backups of it. A source that has stayed in its cell, where an added one would have taken it, asks that one at each commit.
- Data that is sent but not committed is counted by each node on its own, in memory. A hostile source that spreads uploads over a cell's nodes can have one quota in flight
  on each, and four more an hour in abandoned uploads, which cleanup reclaims [within 7 days, or when space runs low](../docs/cleanup.md#interrupted-backups). A source that is at its quota is refused
  once it has sent 1 MiB, or at its commit.
- Each node also counts the log entries of a source's uploads that are not committed, at 4 KiB an upload and the size of its checkpoints. Past four quotas
  or 20,000 uploads in an hour it begins no more.
- A source's restores, searches, renewals and denied calls go into the [audit trail](../docs/locks.md#the-audit-trail), which is kept for good and is not charged. At each site it gets 10,000 entries a day,
  or one for each 256 bytes of a quota under 2.5 MiB, and at least 100. Past that, each backup that it restores and each kind of call gets one entry at once, and one that counts the repeats when the cell's day is over.
- Past half of its quota, each of a source's commits first has the other site hold back its own, which takes one more trip across the link.
  If a client dies just then, the source's backups at the other site wait until that upload has ended.

`quota set` and `quota remove` exit 0 once the change is in force in every catalog cell. If one is out of reach they exit 6 and name it: repeat the command to finish. A repeated `remove` exits 4 once no cell has the quota. The cell also takes the change up by itself when it is back.
