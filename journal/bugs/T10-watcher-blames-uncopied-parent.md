# T10: The simulation's watcher called an uncopied parent reclaimed

Fixed. The watcher spares the parent of an upload if that was removed, and is older than the site's return from old disks.

**Who found it.** The review of 0.4.0.

**How it showed.** About one seed in 5,000 said that a site had reclaimed a chunk of an open upload's parent. Seed 437 was the first.

**Cause.** A site on old disks opened an upload on a parent whose packs it had yet to copy. The parent was erased, and the twin reclaimed the packs first. So the site never had them, and reclaimed
nothing. The twin had not pinned that parent, so the commit has to claim those chunks and is refused.

**Fix.** In `checkKept` only. Parents that are listed, parents since the return, backups and checkpoints are demanded as before.

**Test.** The planted bugs against R3 are still caught.

**Cost.** None.
