# LI1: A full link between the sites carried its packs in vain

Fixed at level 5. 0.7.0 and 0.8.0 have it. Nothing that was saved was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** On 64 nodes with 10 Mbit/s between the sites, 24 machines backed up 12 MiB each. After 220 s the link had carried 262 MiB, the other site had stored 11 to 23, and no backup was saved. `status` said healthy. Three at a time passed, and 16 nodes on the same link stored 227 of 261 MiB.

**Cause.** `storeTwice` in `internal/stores/packs` gave a pack a fixed minute, or two if patient, even while its bytes flowed. The window shrank only to one pack for each node, but the link is the whole site's.

**Fix.** A pack's time starts when its cell has all of it. Unless the link has just proved fast, large packs cross in pieces, within one window for the whole site, and `status` warns while they wait. [Sharing the link](../the-link-between-the-sites.md) has the design and the figures. Below level 5 only the deadline has changed.

**Tests.** `TestLI1_AFullLinkBetweenTheSitesCarriesEachPackOnceAndStatusSaysSo` in `internal/node/tests/limits`, and `TestLI1_TheQueueOnAFullLinkIsShortHoweverManyNodesSend` in `internal/stores/crossing`, with 8 to 128 nodes a site. The recorded check has the fault `net_full_link`.

**Cost.** Two calls and one field between nodes. On a fast link, a node that has sent no large pack for 10 s first makes two calls within its site and one more crossing.
