# Quotas in a deduplicated store

## What to charge
| Measure | Trouble |
| --- | --- |
| The sum of logical sizes | Thirty identical nightly backups cost thirty times one. |
| Bytes newly sent | A chain of backups with `--keep 1s` forgets each charge while the newest keeps all the data. |
| The exact union of a source's refsets | Every refset of the source is read at each commit. |
| What a backup adds while its parent exists, and all of it afterwards | Chosen: an upper bound that needs no update when a backup goes. It overcharges a thinned history. |

Passing a removed backup's charge on to the next one would fix the overcharge, but the next one need not be its child: two uploads can share a parent, and the
small one would take the charge while the large one kept the chunks.

## A wrong first version
The first version added up the sizes in the tree's pointers while the gateway surveyed it, and passed its tests. But only tree chunks are read at commit. A data
chunk's size is the client's word, so the very machine that a quota is meant to stop could write 1 for each. Sizes now come from the packs' tables, for the difference from
the parent only.

## Cost
`bench night --scale 0.1`, the nodes' CPU seconds over nights 2 to 5, one run each on a shared 32-core machine:

| Version | No quota | A quota on every source | Load average afterwards |
| --- | --- | --- | --- |
| Each commit reads its own tables | 92 | 159, with a policy in force too | 270 |
| Table reads are batched across commits | 142 | 146 | 700 to 1,100 |

The load moved the baseline by half, and the first pair ran minutes apart, so only the second pair compares like with like, and it only says that the cost is
within the noise. In its profile, adding up each source's backups is 3.8% of the nodes' samples.

A full-size night with a quota on every source put the share at 6.4% of the nodes' samples, since a source was added up twice: at its first Put and at its
commit. A small upload now skips the first. The one that remains was 5.1% on another night, mostly for keeping the catalog's list of backups by source in order.
