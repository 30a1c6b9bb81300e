# LI1: A full link between the sites carries its packs in vain

Open. 0.7.0 has it. Nothing that was saved is lost.

**Found by** a tester, a model, on real processes.

**How it showed.** On 64 nodes with 10 Mbit/s between the sites, 24 machines backed up 12 MiB each. After 220 s the link had carried 262 MiB, the other site had stored 11 to 23, and no backup was saved. `status` said healthy. Three at a time passed, and 16 nodes on the same link stored 227 of 261 MiB.

**Cause.** `storeTwice` in `internal/stores/packs` gives a pack a fixed minute, or two if patient, even while its bytes flow. The window shrinks only to one pack for each node, but the link is the whole site's. With ten minutes, the tester saw 18 backups saved, as in the control.

**The fix that is left to try.** A transfer that advances has no deadline, and the bytes in flight are bounded for the site.

**Test.** `TestKnownBug_LI1_AFullLinkBetweenTheSitesCarriesPacksInVain` in `internal/node/tests/limits` has twelve backups of 2 MiB share 100 KiB/s. Two at a time keep its promise, and send nothing twice.
