# The routine check

## The problem

Each catalog cell checked all of its backups every day. The check held the union of their refs, at about 80 bytes a pack, and read every pack's table.
For the hospital of [the sizing page](../docs/sizing.md) that comes to 35 GB on one node, and 420 reads a second from disks that give 200. Both are estimates.
What was measured is that the cost follows the store: 69 CPU seconds for 100,000 tiny backups at one site, and 734 for a million.

Reading the code showed two more faults. The time of the last check was in memory, so a cell whose nodes restarted daily was never checked. And each new leader read every record to learn whether any was marked as damaged.

## What was chosen

| Question | Chosen | Rejected |
| --- | --- | --- |
| Memory | Batches of backups, which end at 262,144 packs. Nothing is remembered between two, so all the old code for one batch stays as it was. | Ranges of packs from cleanup's marks. Those lie on cleanup's leader, leave out the trees, and would tie two mechanisms together. |
| Which backups are new | Those filed after an index of the log, which the table of roots already has in its keys. | The order of listings. An adopted, unparked or imported backup is filed long after its order. |
| The share of the old | Whole sources, by a hash of the name and the day's number. The count of shares is a power of two, so the bound of 32 days holds while it changes. A source's backups share their trees' nodes, which are then read once. | A cursor that moves a thirtieth of the way each day. Sources that are added ahead of it stretch one backup's wait to 60 days. |
| Where the cursor lies | In the cell's log. It goes back in time with the catalog, and the store's checksums cover it. | A file on the leader. Each voter would have its own, and the bound would grow with their number. |
| Shards | Left to the scrub. The directory's word counts, except for packs that have had missing or spoilt slots. | Reading the tables of the day's share, at 14 reads a second for each disk. The scrub reads the same bytes four times as often. |
| A change of losses | A search for the backups that reach a listed slot or are marked. It reads refsets, and no tree of any other backup. | The whole check, as before. |

The first version logged a command whenever a check left a mark, so that a new leader would know whether to search. It needed a special case for marks that are adopted from the twin, and had a gap between the two commands.
The catalog's [sums](sums.md) count the marks, and the command is gone.

## What it gains

A store of 100,000 tiny backups from 10,000 sources, on 16 nodes and three busy cores. One run each.

| | Nodes' CPU | Largest growth of a node's memory |
| --- | --- | --- |
| 0.7.0, `check` at one site, which its daily check repeated at both | 84 s | 176 MiB |
| Now, `check` at one site | 83 s | 119 MiB |
| Now, a daily check at both sites, with no new backups | 12 s at most | 32 MiB |

The last row is from a build whose day lasts 20 s. A minute of it, with at least three daily checks, took 36 s. That is over twice a thirty-second of the first row for each site, perhaps because four backups at a time share few calls.

That build also ran [the recorded check](../checker/README.md) for 120 s, with seed 6101, while cells were emptied and rolled back: 4 faults and 3,593 requests. Its two violations were two chunks stored twice at each site, as in
[S16](bugs/S16-chunks-stored-twice.md). A second run, with seed 6102, killed leaders and emptied two disks at a time: 8 faults, 4,541 requests and no violation.
The simulation runs the daily check through its storms in odd seeds. Twenty further seeds of it passed.

### Many packs

That store has only 302 packs. `BenchmarkMemoryOfACheck` runs the batches and the reading of trees on backups with one chunk in each pack, and reports the most live memory beside the store. One run each.

| Backups | Packs in each | MiB at first | MiB with one set held at a time |
| --- | --- | --- | --- |
| 5 | 60,000 | 78 | 37 |
| 80 | 60,000 | 87 | Not run |
| 1 | 1,000,000 | 419 | 220 |
| 1 | 2,000,000 | 797 | 398 |

So sixteen times the store adds a tenth. The batch's refs, the backup's and its tree's were all held at once, and now only the last are. The figures leave out garbage, of which a busy node keeps up to 512 MiB,
and the directory's side of the lookups. A try on real nodes showed nothing: its small packs were merged, and no node's CPU showed that the check had run.

## What bounds it

- One backup's refs are held whole, as at its commit. One that reaches over two million packs comes near 500 MB. Taking its packs a range at a time would mean reading its tree once for each range.
- A source is never split between days, so a bucket of millions of objects makes one long day.
- Each new backup's tree is read whole, and all its packs are looked up, though it shares most with its parent.
- Damage to the tree or the key of an old backup that no scrub can see now waits up to 32 days, where it waited one. The manual says so.

## The exact rules

| Which backups | When |
| --- | --- |
| Those that reach a lost chunk | As soon as the site's losses change |
| Those that are marked as damaged | Then too, and daily. If one looks whole, all of its data is read, and the mark comes off if it is. |
| New ones | Once, in the next daily check |
| All the others | Daily in a cell of up to 1,024 backups. A larger one takes a share of its sources each day, and comes to each within 32 daily checks. |

A cell that has just been upgraded or rebuilt takes all its backups for old.
The daily check waits until a leader has led for an hour, and a new leader goes on where the last one stopped.

Any check has the site fetch the chunks that it has no record of. It mends the count of a pack's bytes when it reads that pack's table, which the routine check does for packs that have had missing chunks.
A check takes its backups in batches of about 262,000 packs, and reads again what two batches share. It needs under 500 MB at any size of store, unless one backup alone reaches over two million packs.
