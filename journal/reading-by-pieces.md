# Reading pieces from their holders

**Problem.** A restored GB cost the nodes 0.76 of 0.5.0's CPU, against an aim of 0.5, and [tuning had run out](cost-of-a-byte.md#what-bounds-the-rest).
A gateway gathered each chunk's pieces from its cellmates, checked them again, joined them and sent them on. So for each byte the nodes sent 1.9 and received 0.9, all through TLS.
The floor of 1.9 s a GB assumed that path.

Now the client asks the holders. A node reads its pieces, checks them and sends them, once.

| Choice | Why |
| --- | --- |
| A mode of the same Read, with the same permit | Roles, revocation, erasure, the audit trail and the limits on floods then hold with no new rule. Outside a catalog cell, a pack costs five or nine permits in place of two. |
| The client first asks who holds a pack | Asking every node of the cell would save that trip. But a third to a half of the calls would bring nothing, and the client could not choose parity. |
| It is only a short cut | What it does not bring is read through a gateway, which alone waits for repair or calls a chunk lost. So old news of holders costs only time. |
| The last one or two calls are cancelled once they lag | Keeping them beside the calls for parity would save little, and needs more states. |
| Only for 1 MiB or more of a cell, after 12 MiB, in chunks that average 4 KiB | A connection to each node must pay for itself. These sizes were reasoned, and no others were tried. |
| Pieces are joined just before the chunk is decrypted | The copy then stays in the processor's cache. |

## Figures

0.5.0 and the new code ran in turn on 32 cores with 16 nodes, before the changes to memory below. The first pair waited long for their host's processors.
Before this change, the nodes took 4.37 s where 0.5.0 took 5.77. The storm is `bench storm --size 3GB --servers 60 --nights 6 --seed 9`, aged. Every byte matched.

| | 0.5.0 | By pieces | Ratio of medians |
| --- | --- | --- | --- |
| Nodes' CPU for a random GB, s | 6.35, 5.88, 6.03 | 3.04, 1.73, 1.86 | 0.31 |
| Bytes that the nodes send for each | 1.88 | 1.00 | |
| The client's CPU, s | 3.80, 3.07, 3.24 | 5.74, 3.76, 4.06 | 1.25 |
| By the clock, s | 0.98, 0.58, 0.80 | 1.56, 0.62, 0.66 | No clear change |
| The storm, s | 2.01, 1.34, 1.27 | 1.84, 1.28, 1.29 | 0.97 |
| The nodes' CPU in it, s | 12.4, 9.8, 9.2 | 7.5, 5.7, 6.1 | 0.62 |

Many cells, slow disks and separate machines were not measured.

## The client's memory

The client had become dearer, since its collector ran 30 to 50 times in a GB, and not 15 to 20. Replies now come in many sizes, and with 48 workers the live heap stood just under its limit.
We first blamed the pool of buffers, and let a reply take a spare of 2, 4 or 16 times its size (d1797159). That changed nothing. With 32 workers, it runs 12 to 16 times.

An aged file showed that the limit of 300 MB was passed before this change too. With 32 threads on three cores, its restores peaked at 262,000 to 328,000 KiB before, and 266,000 to 303,000 by pieces.
Workers and early chunks now share 104 MiB, and not 128, which gave 262,000 to 280,000.

## Many small files

With all of that, 66,007 real files were restored nine times by each build, in three alternating rounds on 32 idle cores.
0.4.0 took 1.26 to 1.89 s, with a median of 1.34. The new code took 1.33 to 1.54 s, with a median of 1.41. It was faster in one round, and about a tenth slower in two.
