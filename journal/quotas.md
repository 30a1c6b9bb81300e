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
the parent only. That costs two table reads at each commit of a source that has a quota; its effect on the nightly window has not been measured.
