# Wide packs

**Problem.** Two sites at 4+2 take 3 bytes of disk for each byte. [The stores could already handle any geometry](pack-geometry.md), but nothing chose
a wide one. The aim was 2.55 in cells of twelve, with failures survived as before, and without losing the one-hour restore.

## When a cell cannot place ten shards

A cell used to take backups with any six nodes. These options were weighed, and only the last was built.

| Option | Verdict |
| --- | --- |
| Fail the write, and let the client send it again narrow | The first plan. Each sending node must fail once to learn it, and it does nothing for a refill. |
| Write 4+2 under the same ID | A late put of the failed wide write could replace a narrow shard of the same index. |
| Write 4+2 under a new ID, logged as a merged pack of one member | Chosen. Refs hold, and reads, repair and erasure already know merged packs. |

This one rule covers nodes that are down, stuck or full, and a replacement that is smaller. Going back to 8+2 is then a merge of one pack.
Until then the sites cannot pool that pack's pieces, so a sender that hears of it sends 4+2 to both for 30 s.
A copy with missing slots is not narrowed in a cell of twelve, since the last pieces of those slots may lie on its disks under the pack's own ID.

At first a refill narrowed its first packs in about one run of four, since it began before all twelve new nodes had joined. A copy now waits up to 5 s for ten nodes.

A stuck node fails no call. So a wide write starts to hedge at six answers and not eight, and gives up at its second hedge if no spare is left.

## Other decisions

| Decision | Why |
| --- | --- |
| No wide pack if a rack has three of the cell's nodes | Every placement then outlasts a rack, so spares and repair need no rule about racks. `init` already warns of such a rack. It gives up cells such as 16 nodes in six racks. |
| 2 MiB at least | Each shard then has 256 KiB. Other sizes were not measured. |
| A removal is refused by the count of wide packs, not by the map alone | A cell that grew only for a while must be able to shrink. If the first wide pack races with the removal, the leader narrows it. |
| `init` makes cells of twelve where racks allow | We had assumed that it did, as the sizing page said. It made cells of eight, so no real cluster would have had a wide pack. |
| A shard is checked against the folder's stamp, not the map | The map may arrive after the first wide shard. The stamp comes with the same frame. |

## Figures

One run each, on 24 real nodes and three busy cores: a random image of 256 MiB, then 30 nights that each rewrite ten runs of 256 KiB.
The 4+2 column is the same source linked at level 1. Times varied with the machine's load, so only the counts can be compared.

| | 4+2 | 8+2 |
| --- | --- | --- |
| Disk blocks of shard files for each byte, both sites | 3.007 | 2.507 |
| Fresh restore: shard reads, MB read | 460, 276 | 776, 281 |
| Aged restore | 520, 278 | 904, 287 |
| Repair of one dead node | 195, 197 | 531, 342 |
| That repair's time, with 10 s of grace | 13.0 s | 12.3 s |

`repair/storm_test.go` has 32 readers on a cell of twelve, with one node and the other site down. Time is simulated, and so are the disks:
5 ms for each read, 200 MiB/s, and no cache. Packs have 128 chunks of 34 KB. These are MB/s for each disk, in three runs:

| Chunks in a row from one pack | 4+2 | 8+2 |
| --- | --- | --- |
| 128 | 54 to 58 | 34 to 35 |
| 8 | 5.1 | 2.6 to 2.9 |
| 4 | 2.9 | 1.5 |
| 2 | 1.5 | 0.8 |
| 1 | 0.7 to 0.9 | 0.4 |

The hour needs 1.3 from each of 5,100 disks. The month-old image took about 70 chunks at each read of a pack, so it has a wide margin. We guessed that even single chunks
would do, and were wrong for both geometries: see [P90](bugs/P90-scattered-restore-misses-the-hour.md). No real slow disk was used.

## Still open

- With under ten of its nodes alive, a cell does not recode its wide packs. They stay short of shards until nodes are replaced, where 4+2 would be whole on six.
- A third node that is added to a rack stops new wide packs, but repair may give it shards of old ones, as it may for 4+2.
- A pack that both sites' logs have forgotten is recorded again as 4+2, so wide pieces on the disks are kept but not used.
- Packs that were sent as 4+2 are never widened. Each site merges by itself, so that would end pooling for them.
- `bench storm` counts four shard reads as a pack read, and `bench night --real` estimates rewritten bytes as for 4+2.

## The exact rules

| Event | What happens |
| --- | --- |
| Three of twelve nodes are down or stuck, or up to six are full or [go down in turn](../docs/storage.md#wide-packs) | Backups go on. That site stores the packs under way as 4+2, and recodes them once ten nodes take shards. The next packs are 4+2 at both sites. |
| A site refills while three or more are down | It stores its copies as 4+2, and may fill up. Once ten nodes are up, it recodes them to make room for the rest. |
| A removal would leave under twelve nodes | It is refused while the cell holds a wide pack. `node replace` works as usual. |
| A lost cell or site is replaced by cells of under twelve | They store their copies as 4+2, which takes a fifth more space. Each recodes them once it has twelve nodes. |

While a pack is 8+2 at one site and 4+2 at the other, either site can repair the other, but they cannot pool their pieces. A node with no rack, as in `dev up`, is a rack of its own. Wide packs need format level 2, and leaving nodes do not count towards the twelve.

A cell of twelve outlasts three nodes that go down at once, and six if no more than three go before the leader has given their seats away. If four voters go down together, it has no leader, and backups exit 5 until one returns. No cell could outlast every loss of six in twelve. Six nodes cannot tell whether the other six are down or only cut off. If any six could go on, both halves of a cut cell would, and each could erase a backup that the other has locked.
Even with all twelve voting, the bound would be five.
