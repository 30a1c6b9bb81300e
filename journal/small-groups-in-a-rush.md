# The small groups of a rush

## The problem

On [an ordinary night of real trees](night-with-cleanup.md) a backup cost the nodes 18 to 22 ms of CPU, against a limit of about 2.5. The aim was 13.
**It is missed.** The changes below take about a tenth off, and the last section says what is in the way.

## Where the time goes

A trial build noted every call, sync of a log and step of a group, and took its switches from a file. So one cluster could play many nights, each with another design.

**A group costs about 230 calls and 100 syncs, whatever its size.** Its 8 log entries make 112 of the calls, since each goes to seven followers, and so does its commit. The index makes 45, the marks 15,
R19 about 25, and shards and key shards 11 each. A call costs 0.25 to 0.6 ms, nearly all of it for waking cold threads at both ends.

**Most groups were small.** This is one night of 160 machines on 32 cores, by when each group left:

| ms | 100 | 175 | 197 | 266 | 659 | 671 | 751 | 774 | 1,160 | 1,213 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Members | 1 | 6 | 6 | 8 | 51 | 41 | 6 | 2 | 24 | 15 |

A group waited only while eight sources were reading. As a wave begins and ends there are fewer, so six groups of ten held 29 backups of 160.

| A group's steps on that night | Mean, ms | Least |
| --- | --- | --- |
| Opening, beside the lookup | 7 | |
| Completing and sealing the trees | About 12 | |
| The pack, beside the twin's opening, the keys and the claims | 51 | 20 |
| The intent | 9 | |
| The decision, the outcome, telling the twin, and the marks | 65 | 40 |

So 150 ms of a backup's 340 are its group. The rest is its own reading, and its wait for the others'.

## The trials

Each design played four nights in turn on 32 cores of an AMD EPYC, with 160 machines, 100 at once. The host starved the first round and half of the second, which cost two to four times as much.
These are the quiet nights. The CPU includes a second after the window and the trace itself, and the counts are medians of all four. Like nights differ by 3 ms, so only the counts show small changes.

| Design | Nodes, ms a backup | Window, s | Groups | Calls | Syncs of logs | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 22, 22 | 1.05, 1.06 | 9 | 3,363 | 603 | |
| All three changes, with 1 s of patience | 20, 22 | 1.03, 1.08 | 8 | 2,804 | 419 | |
| Without waiting for stragglers | 22, 23 | 1.10, 1.06 | 10.5 | 3,333 | 590 | |
| Without the thrifty log | 18, 21 | 1.09, 1.06 | 7.5 | 3,043 | 533 | |
| Without shared reads of keys | 20, 22 | 1.08, 1.10 | 8 | 3,150 | 472 | |
| **With 3 s of patience** | 19, 17, 19 | 1.14, 1.09, 1.04 | 5.5 | 1,995 | 332 | Kept |
| Patience also bounds the wait for eight readers | 20, 19, 22 | 1.11, 1.12, 1.10 | 7 | 2,196 | 366 | No shorter window |
| One small group at a time | 19, 19, 21 | 1.13, 1.08, 1.11 | 6 | 2,049 | 334 | Patience does as much |
| The index's records twice a second | 18, 20, 24 | 1.06, 1.10, 1.09 | 8 | 2,458 | 486 | No gain shows |
| One thread for all but entry nodes | 16, 19, 19 | 1.02, 1.09, 1.07 | 6.5 | 2,220 | 346 | About 2 ms, but [one thread stands still for each read of a disk](cost-of-a-group.md#the-fixed-cost) |
| Two threads for those, and 16 for entry nodes | 18, 19, 22 | 1.05, 1.08, 1.10 | 6.5 | 2,054 | 326 | No gain |
| 96 MB of garbage before a collection | 19, 25, 20 | 1.01, 1.05, 1.07 | 7.5 | 2,282 | 394 | No gain |

The first five rows had two starved nights and the others one, which raises their counts.

- **A group waits for stragglers** (`commit/arrivals.go`). The node knows who is reading from their Hellos. Where eight sources are reading or have just come, a group waits for each next reader,
  for 200 ms at most, and until its members' waits add up to 3 s. So a small group waits long and a large one hardly. The trial had no bound of 200 ms. It was added so that one slow reader does not cost seven quick sources half a second each.
  A source that opens an upload is no longer waited for. **The cost:** among eight sources or more, a backup may take up to 500 ms longer, as it already could beside eight readers.
- **A log is thrifty for 500 ms after a group of eight opens** (`cell.ExpectRush`). It counted as busy only by its entries, of which a rush of large groups has few. In simulated time that takes a group from 120 exchanges to 93.
  The leader learns of it by an event of the catalog, so no message changes. **The cost** is [that of any busy log](night-on-few-nodes.md#what-was-built): for up to 50 ms an entry is on a bare majority of the disks.
- **While eight sources read, a Hello waits 10 ms** for others to share its reads of key shards. That takes 32 Hellos within 32 ms from 128 calls to 43.

On four crowded cores, holding back only the notices of commits saved nothing that showed, since the timer sends them within 50 ms anyway.

## The code as it was kept

It was not timed on 32 cores. These are 32 machines at once on four cores of a crowded host, where groups are smaller, and so weigh more. Each build played nights 2 to 6 twice, in turn.

| Build | Nodes, ms a backup: the first run | The second | Median | Window, s: the median |
| --- | --- | --- | --- | --- |
| 0.8.0 | 58, 81, 64, 40, 46 | 44, 42, 44, 43, 51 | 45 | 1.11 |
| 47736bef | 56, 44, 89, 70, 72 | 55, 34, 67, 34, 44 | 55 | 1.28 |
| With these changes | 38, 59, 47, 38, 36 | 35, 29, 21, 26, 23 | **35** | 1.06 |

A light load is no slower. The second night of `bench night --scale 0.01 --at-once 20` took 4.86 and 4.67 s before, and 4.59 and 4.51 s after. Its p99 went from 255 and 244 ms to 279 and 264.

## Wrong guesses

- **That the fixes since 0.8.0 had cost the night something.** In `TestAnOrdinaryNightKeepsToItsCounts` both make the same calls, entries and syncs: 1,430 and 1,462 calls for the crowd, and 290 and 288 alone. Their CPU is in the table above, whose noise could hide a fifth.
- **That the second night has work of its own.** It had 8 groups like any other, and no upload. On 32 cores its Hellos came over 2.1 s and not 1.1, a client cost 117 ms and not 72, and a sync took 8 ms and not 3.
  So the whole machine was slow, as it was for the next dozen nights. On four cores it was the longest of the later nights in one run of four, by a seventh. The cause in other sittings is not known.

## What bounds it

**The two entry nodes take 12 ms of the 19, and most of that goes by the backup.** No cause is large:

| The nodes' CPU on 32 cores | Share |
| --- | --- |
| The scheduler and its monitor | 17% |
| Sockets and TLS records, about | 25% |
| Parsing the new and the replaced leaves | 7% |
| Compressing and completing the new ones | 7% |
| Page faults, which overlap the other rows | 8% |
| Surveying, comparing and checking chunks | 4% |
| Writing logs, shards, keys and marks | 7% |
| The handshake; applying; the index | 3% each |

By the first profile, a Save brings 350 KB for about 60 changed files, most of it leaves: each changed leaf comes twice, is parsed twice, and is stored again at both sites.
The parser's own profile is flat. Smaller leaves, or leaves sent as edits, would cut all of that, and are changes of format.

**The window** follows the clients. In the trial the workload took half a second to start its first hundred, and the last began after 1.0 s of 1.1. A client's 70 ms are a third `stat` and listing, a fifth page faults,
a seventh the start of the program and a tenth its exit. [That was cut before](later-nights.md#the-client), and nothing new was found.

**No step left the group's chain.** Its three crossings are R5, R6 and R16, and [two crossings](night-redesigns.md#the-trials) were worth 4%.
