# Refills of the index at the peak

## The problem

In the second run of [the full stand-in](full-stand-in.md#the-second-visit), the index's owners took 20% of the busy nodes' CPU, nearly all in single reads under their write lock. In earlier runs, with 21 million chunks and not 52, they took 2.5%.

## The cause was not the size

| Guess | Verdict |
| --- | --- |
| Cleanup's drops | No. Drops read through a cursor, and the profile had plain reads. |
| The filter or Pebble's cache overflows | No. A new chunk costs twice as much in the larger store, but that is still half a microsecond. |
| Owners pulling from the other site | 4% of those reads. |
| **Whole sites publishing their packs again** | Yes. The profile had `restorePacks` and `insist`, which only a rebuild runs. |

The run's profiles show the rebuilds. How they began is by reading. A record that missed its owner, which was demoted or had been 5 s late once, opened a gap there at once. If the other site's owner had a gap too, the site published
every pack of the last ten minutes or more again, which in that run was all of them. Each such row is read from the disk, and the owners did that under the lock that new records need. So more records came late, and opened more gaps.

`BenchmarkAnOwner`, in microseconds a row, two runs each on a busy machine. An owner of the stand-in had about 330,000 entries in the first run, and 810,000 in the second.

| Entries | A new chunk | A row of a rebuild | The same, in key order |
| --- | --- | --- | --- |
| 320,000 | 0.29, 0.26 | 5.9, 6.9 | 3.1, 5.5 |
| 832,000 | 0.51, 0.49 | 8.6, 8.8 | 4.8, 7.0 |
| 3,200,000 | 1.04, 0.40 | 10.5, 10.9 | 10.5, 9.0 |

## What was changed

| Change | What it gains alone |
| --- | --- |
| A publisher sends the records that an owner has missed again, each second for 30 s, and only then reports a gap. It holds at most 32 MiB of them. | With both sites' owners away for 15 s, no table is read. Before, both sites rebuilt. |
| An owner looks through a refill's rows in key order, before it takes its lock. | The table's last column, which is hardly more than the noise. What matters is that only the missing rows now hold the lock. |

| Not built | Why |
| --- | --- |
| A rebuild that waits for the night to end | Until it is over, its owners are unsure, and each lookup of a new chunk asks four nodes. |
| A rebuild of only the partitions, or the packs, that were missed | The calls have no field for either. A pull also sends every partition that differs, and under load all do. So an owner that is away for over 30 s still costs a copy of its share, and two cost a rebuild. |

## Scans of emptied tables

In the same stand-in, 8% of a mass restore went to `CountUndecided`. Each flush of a cell's state finds some commits under way, and the next flush deletes them. Those files are never compacted, so each scan of the intents stepped over all of them.

A count kept in the state would have changed what is stored. The store now keeps what a scan of a whole table has found on the disk, up to 1 MiB, until its next flush.
`BenchmarkScanOfAnEmptiedTable`, with 40,000 deleted keys, took 6.6 ms and now takes 3.5 µs, one run each. Every node of a catalog cell also made that scan each second, for its mark, so an idle store got dearer with age.

## After a power cut of everything

Every owner then has a gap, and each asks for a rebuild of the last 40 minutes. On separate machines 22 nodes were still at it after seven minutes.
Killing 16 nodes at the peak of `bench night` showed it on one machine. Three things had the packs read again and again:

| Cause | Change | Tables read in the test, where once is 8,000 or 4,000 |
| --- | --- | --- |
| Whoever asked just after a reading had begun waited for another, at the asker's cell and again at the packs' cell. Different askers also reached different members. | One member of each cell goes round its packs, and an asker joins wherever that stands. | 40,000, and then 17,024 |
| A cell that had yet to start failed the whole request, so the others read theirs again. | That cell alone is asked again, for two minutes. | Under 10,000 |
| So did one pack that could not be read yet. | Those packs alone are tried again, for two minutes. | 496,000, and then under 6,000 |

With 3 million chunks, one cell a site and four busy cores, the refill took the nodes 178 CPU seconds before, and 107 and 121 after. There it had run about twice, and now runs once.

| Not built | Why |
| --- | --- |
| Letting a request say when its gap closed, so that a reading under way serves it | Hosts start seconds apart, so the late ones would still need a second reading. It also needs a new field. |
| A shorter window than 40 minutes | A pack's time is by its maker's clock, which may be 15 minutes wrong either way. |
| Skipping the rows that an owner's journal has | A purge is not journaled, so the journal does not prove that a row is there. |

**What remains** is one read of the owner's store for each chunk of those 40 minutes, at about 9 µs, which is three quarters of the profile. It does not grow with the store.
