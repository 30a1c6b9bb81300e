# The index's hubs, and packs' tables

## The problem

Every upload called every owner five times: once to look up, and four times to publish, at two sites and in two standbys. That is 40 calls for each
catalog cell, whatever the size of the group or pack. A study of 0.5.0 found that a new GB cost the nodes 17 s on 16 nodes, and 31 s on 128 with eight
catalog cells, of which 10 s went when the index was switched off. With the 744 owners of a real site, nearly every chunk would be five calls of its own.
Each chunk that was found also cost one read of the index. The study's model of 100 like machines found 165 chunks for each read, if a hit loads its pack's table.

## Options for the calls

| Design | Verdict |
| --- | --- |
| One owner in each cell | The fewest calls, but that node needs eight times the flash and memory, and every entry moves at the upgrade. Not built. |
| Each gateway writes behind | Now that any node takes a Put, a gateway sees too few packs to batch. Races would no longer be settled. Not built. |
| A relay in each cell, which [an early release had](index.md#gathering-rows) | It saves nothing with one cell, and the upload still waits for 32 owners. |
| **A hub that settles races from memory, and writes behind** | Kept. |

A hub served eight catalog cells at its site, and [now serves two](full-stand-in.md). It remembers for 5 to 10 s what was looked up and offered, so it answers an offer without asking anyone.
The upload offers to both sites' hubs, and takes an established ref before an offered one, and otherwise the lower. No site is primary, and no clock is read.
It then sends a record of the result, and does not wait for it. Hubs take lookups and records to the owners in rounds, within a budget of calls a second. A quiet hub has calls in hand, and waits for nobody.

Calls for a pack of 60 new chunks, at 100 packs a second in simulated time, without the standby. The first column is arithmetic.

| Catalog cells | Before | With hubs |
| --- | --- | --- |
| 1 | 24 | 15 |
| 8 | 117 | 44 |

What is left is mostly lookups, which wait at most 32 ms for a round.

What the hubs alone gain in time and CPU (cf97da0b against b3e71562) has not been measured. [The figures of 0.6.0](figures-0.6.0.md) include them with the other changes.

## Thin rounds

With a hub for every two cells, that pack took 61 calls on eight. Twenty of them are to the hubs, and cannot go: racing uploads must meet at one hub. Most of the rest were lookups of two or three rows each, since every hub had the whole budget.

| Change | Calls a pack |
| --- | --- |
| None | 61 |
| At a site with several hubs, a round of under 16 rows for each owner is charged double | 47 |
| **The hubs also share the calls in hand** | 44 |

The second only shortens the burst as a load begins, which matters in so short a test. Both were chosen with that test's bound of 45 in view.

The price is that a lookup under a middling load waits up to 64 ms for its round, and not 32. Sites with one or two catalog cells never do. Nor does a hub that gets over 8,000 lookups a second,
and those of [the full stand-in](full-stand-in.md) got several times that. So by arithmetic its gain is untouched. That was not timed.

## Writing behind without losing entries

A lost entry costs only space, but nothing would notice it before the daily check. There are three ways, each with a rule and a test. The third was found only by its test:

| How entries went missing | Rule |
| --- | --- |
| The hub and the publisher fail together. | The publisher keeps a record until the owners have it, and sends it through a hub on another node, and in another cell and rack if it can. |
| The whole cluster stops in good order just after a backup. Such owners skip the rebuild. | A node that stops writes down the nudges that it owes. |
| An owner crashes, starts at once, and copies from the other site while the same records still wait at the hub there. | After a crash, it refills no sooner than a second after its start. |

The first design let a hub forget a chunk when its own offer lost. A third upload could then win there, and a test with random delays showed a lookup that named a loser.
The loser's record now names the winner too.

If a publisher and its hub do die together, up to half a second of that publisher's entries are missing at that site until the daily check.

## Tables

A query looks up one probe, and the table of its pack answers for its neighbours. It goes on with one probe for each pack's length. After two rounds that did not pay, it asks about the rest, so nothing is sampled and every chunk is still found.
Groups of small backups do not probe: their chunks have no order. Nor does an upload [whose last query found nothing](first-backup.md).

A table also lists copies that lost a race, and a backup that used one would keep it alive. Cleanup condemns or lists those, but only after two cycles.
Logging losers in the pack directory would cost the first night two more rounds for each group. So an entry has two more bytes, which say how many slots of its pack, from the first, won.

A second source with the same data, on 16 nodes of a busy machine, one run each: a file of 1,000 MiB took 636 lookups for 16,095 chunks (0.040), and a tree of 17,019 chunks took 293 (0.017). Before, each took one for every chunk. The aim is 0.02.

## What did not work

Cleanup's drops read each entry from Pebble on four nodes, which is 4 to 5% of a night's CPU. Reading a batch in key order through one iterator (2d3776af) took 4.3 µs a read against 4.5, and plain seeks took 8.
The guess was that opening iterators cost the most. A profile showed missed processor caches inside the blocks. It was removed.
