# The index's upkeep follows what changed

This replaces the healing and the purge of [the index](index.md#healing), and the gathering of [its drops](index-drops.md).

## The problem

A night cost the same in a store ten times as large, but the work around it did not. An owner that missed 30 s copied its whole share, since every
partition then differs, and it digested the partitions again for each page. Each start and each day read every entry three times: for the digests, for the purge and for the filter.
At the size of [the sizing page](../docs/sizing.md), by arithmetic, that is weeks for the copy and ten hours for the purge.

## How an owner finds what it missed

| Design | Verdict |
| --- | --- |
| Digest the partitions once, not for each page | It ends the square, and still copies the share. Kept digests made it needless. |
| A cursor into each other owner's journal | Every owner would have to follow its counterparts all night to move it, which doubles the index's traffic on the link. Not built. |
| Digests by the packs' minutes | It needs no clock. But the sites reclaim at different times, so old minutes differ too. Not built. |
| **Read the journal backwards, until the digests agree or the gap's time is passed** | Kept. |

The digests cannot be the only proof: under load some record is always on its way, and they never agree. The time cannot be either, since a clock may be wrong.
So each ends the reading, and if the digests still differ the patrol reads 262,144 entries at once, which is all of a small store.

Drops come from the standby's owner at the same site, which got them at the same moment. The other site may drop an hour sooner or later.
Nothing in a journal is trusted: a drop counts only if this site's directory agrees, and an added ref is checked after its grace like any other.

The journal is plain files of 64-byte rows, not a table in Pebble. A number is then an offset, and a removed file is gone, where a deleted key may stay for years.
A week of changes was the plan, but an erased chunk's drop may come half-way through the deadline, so a quarter of that is kept: 42 hours by default.
The names that a node purges stay out, since that may be a month late.

## No name past the deadline

The first version could keep an erased chunk's name for a month, or for ever, in three ways:

| Way | Why |
| --- | --- |
| A drop was forgotten | Its sender noted a missed owner only in memory, and an owner acknowledged drops that were only in memory. |
| A drop was known to be missed, and no journal had it | The patrol then read 262,144 entries, and took up to 30 days over the rest. |
| A stale entry was copied from the other site | It entered the journal as new. A purge is not journaled, so the other site's daily comparison could copy it back, and so on. |

| Design | Verdict |
| --- | --- |
| Patrol everything within a quarter of the deadline | It is the only one that needs no argument. At the sizing page's size it is 38,000 entries a second on each node, and 56,000 random reads a second of each cell's directory. Not built. |
| Check every entry after any gap that the digests cannot clear | Under load they never can, so each restart at night would cost ten hours. |
| Log a trim only once the owners have its drops | Two nodes that are down would keep erased bytes on every other disk, and fail `gc`. |
| Write drops ahead to a file | It makes an acknowledgement durable, at 50 bytes and a share of a sync for each. A mark does nearly as well. |
| **Never forget a miss, and check every entry unless the site's other copy is sure to have the drops** | Kept. |

The sender saves the nudges that it owes before the trim is logged, and says whether both owners missed a row. An owner writes a mark before its first acknowledgement, and removes it after the flush.
So after a crash it knows whether it can have lost a drop, and a site that loses power while idle still reads no entry. An owner that has lost some remembers when, since the other copy may rely on it. If that copy then says that it missed the same time, both check everything.
A sender that is cut off misses every owner, and would set all of them reading. It first makes sure that its own cell hears it.

A copied entry's name is left blank in the journal unless its pack is under ten minutes old. If such a ref proves to be gone, every entry is checked. To keep that rare, a replay asks the directories before it adds.
It first leaves out what would not change its store, so the daily comparison now asks them about next to nothing. That comparison also reads the drops of the site's other copy, and goes by a saved time, which restarts used to put off.

What is left needs both of a site's owners out of reach though running, and their sender's disk lost before they are back, while the other site's drop falls outside the day that is compared. The patrol then finds the entry.
A dropped entry's bytes can stay in Pebble's files until a compaction reaches them, as before. That is why the names are enciphered.

## The other readers

| Reader | Now |
| --- | --- |
| Digests | Sums that each change updates, saved with the flush. |
| The purge after an upload that died | The journal has the names of the last 20 s. |
| The search for second copies at a start | They are listed under keys of their own. The plan was to leave them to the cursor, but a real store always has some, so every start would have owed a round. |
| The daily purge and comparison | The patrol, which takes 12 to 720 hourly turns for a round. The daily comparison reads a day of the other site's journal, if the digests differ. |
| The survey that fills the filter | A copy of the filter, with the list of tables that it covers. [Earlier](one-store.md#opening) that was judged not worth a format. Rot in old tables is now found by the patrol. |

## Figures

Sixteen nodes on four cores of a machine whose load was 60 to 160, with data in memory, and chunks of 528 bytes. Each figure is the CPU seconds of all nodes in one run, from the step's start until
they are quiet, less what they use when idle. The same build varied by a third, and figures under a second are noise. The builds ran one after the other, not in turn.

| Step | 0.7.0, 1 million | 0.7.0, 10 million | Now, 1 million | Now, 10 million | Now, 27 million |
| --- | --- | --- | --- | --- | --- |
| Kill and start a node | 0.5* | 11.6 | 0.0 | 1.2 (0.8, 1.0 and 4.2 in earlier builds) | 1.0, and 2.2 after a sweep |
| A node misses 50,000 chunks and 33 s | 4.8* | 51 | 4.2 | 44 | 69, and 6.0 for a second time |
| MB that the other site sent in that step | 20* | 122 | 2.0 | 13.5 (2.0 in an earlier build) | 2.0 |
| Stop and start all | 8.0* | 131 | 5.0 | 15 | |
| Empty a node's disk | 2.2* | 31 | 2.5 | 21 | |
| Empty a site's disks | 20* | 977 | 18 | 147 | |
| Reclaim half of them, in µs a chunk | 30 | 76 | 20 | 39 | 56, for a tenth |

\* After half had been reclaimed. With 5 million chunks left, 0.7.0 refilled a site in 108 s.

Each change was not timed by itself, but for these. The journal and the digests alone took a restart at 10 million to 2.3 s, and the kept filter to 1.0. Reclaiming stayed at 65 µs until the drops changed.

### What bounds each

- **A restart** was to cost 1.5 times as much with ten times the chunks. It costs about a second at either large size, and too little to measure at the small one, so the ratio is not shown. It reads a filter of two to seven bytes a chunk, and at most as many bytes of tables.
- **The missed minute** misses that aim by far, and the catching up is not why: applying rows took 0.35 s of the 44. Half is one compaction in each store. The fill leaves its last tables in Pebble's level 0, and the
  eighth flush, however small, merges them all. Most of the rest is repair, which after 10 s rebuilds the silent node's shards, and so follows what that node stores.
  A second missed minute, with the tables merged and the node's shards moved, cost 6.0 s at 27 million, against 4.2 at one million. The 13.5 MB were not traced: the backup may have entered at the other site.
- **A site's refill** meets its aim of 150 s in one run, narrowly. The pull already brought whole partitions. What cost was that each copied pack was then offered to owners which had its entries, at one random read each.
  An owner that has been handed its partitions now passes over those rows. Taking the partitions is still 45 s, row by row. Handing over Pebble's files would save that, but each file spans partitions of many owners.
- **Reclaiming** misses 20 µs by a factor of two. Each chunk is dropped by four owners. Of 36 µs in a profile, 8 are the passes over the entries, 9 the compaction that follows, and 8 the rest of applying and flushing a deletion.

| Tried for the drops | µs a chunk |
| --- | --- |
| The sender waits for batches of 32,000, which are read by seeks | 65 to 76 |
| The owner answers at once, gathers up to 524,288, and steps over the entries between if a tenth go | 35 |
| The same, without two copies and a set of refs for each turn | 44, in a run in which owners missed drops and gathered for only a second |
| And gathering for 3 s | 36, 39 |

I had expected the pass to cost 180 ns a step, as in a store of two files. Through five files and their deletions, with 16 processes on four cores, it cost over twice that.
The gain needs many drops at once. At the sizing page's size a night's drops are under one entry in 100, and each stays one read of flash.
To go lower, a drop must not read. That needs the ref in the key, and counts and digests that may drift until the patrol mends them. It was not built.

### Merging when idle, and waiting for a lone node

Two changes followed from that. The store's last flushes are merged once it is idle, if they are a quarter of it or more. And the only silent node of a cell gets a second for each 2 MiB that it has, up to ten minutes, before its shards are rebuilt.
These runs had three cores of the busy machine. The earlier build was not run again, and the two changes were not measured apart.

| | Before, 1 million | Before, 10 million | Now, 1 million | Now, 10 million |
| --- | --- | --- | --- | --- |
| A missed minute, CPU seconds | 4.2 | 44 | 3.5 | 4.2 |
| Reclaiming half, µs a chunk | 20 | 39 | 22 | 27, 28 |

**The missed minute meets its aim, at 1.2 times.** Only the repair is saved, and only if the node is back in time, which at 10 million is 68 s. The merge is done sooner and counts towards the fill, which cost 29 and 32 µs a chunk, against 28 to 39 before.
A fixed wait of ten minutes would have delayed small repairs that take seconds. A slow start of the repair would have gained nothing for an absence of over a minute.

**Reclaiming still misses 20 µs.** Of 28 in a profile, 12 apply the drops, with 7 of those in the passes over the entries. The compaction that follows takes 8, and the flush, the calls and the packs' tables most of the rest.
So the merge made the passes only a little cheaper, and most of its gain is that the sweep no longer pays for the fill's compaction. Drops that do not read would just reach the aim, and need the ref in the key.
One pass that writes the survivors straight into new files would save the compaction's second reading, but only when over a tenth goes at once, which at the sizing page's size never happens. Neither was built.

### A wrong turn

Saving the cursor and the mark of checked changes at once made a tiny flush each time. Pebble counts those towards a compaction like any other. They now wait for the next flush, or the next hour.

## The order of a refill

A refill copied the packs of locked backups first, and knew only those of the cell's own catalog. It now asks every catalog for the newest backups of critical sources, copies those, and goes on to the other sources' newest, the locked, and the rest.
The test of that order failed three times in ten, and rightly: a copy that failed as the site started was tried again only after all the others. Each group is now retried before the next begins.
Servers had no word for a critical source. A recovery plan has one, but lies with its user, and a new kind of record would have needed calls, roles and commands of its own. A policy already names a group of sources and is at both sites, so it got a flag.

The sweep on separate machines has [a page of its own](two-billion-chunks.md).
