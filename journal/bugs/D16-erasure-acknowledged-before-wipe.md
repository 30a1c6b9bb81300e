# D16: An erasure was acknowledged while running nodes held its key

Fixed. A site that has copied a tombstone destroys its own shards before it vouches for the erasure.

**Who found it.** The review of 0.4.0.

**How it showed.** Simulation seed 547. The twin finished an erasure, and the home went back before it had. The client's repeat got exit 0 and a receipt,
while six nodes of the home were still starting, with their shards.

**Cause.** Adoption took the twin's "shredded" for this site's, so nothing called `Destroy` there.

**Fix.** A copied tombstone is marked `unwiped`. A signature, exit 0 and exit 4 of `erase` all read the tombstone through one function, which first
runs `Destroy` and logs that. It is lazy, so a rebuild pays nothing for its tombstones.

**Test.** `TestR15_AHomeOnOldDisksWipesBeforeItAcknowledgesAnErasure` in `node`.

**Cost.** Three bytes in a copied tombstone. The first `receipt` of one needs all but two of the cell's nodes.

**Attacked.** Erasures were [stopped at each crossing](D1-decision-by-number.md), and repeated at a home on old or empty disks. Each got its answer. By reading, a tombstone for a backup that the site has forgotten is marked too.
