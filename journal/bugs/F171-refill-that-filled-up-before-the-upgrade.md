# F171: A refill that filled up under 0.6.0 stays stuck after the upgrade

Open. No data is lost, and `status` shows it, but some backups stay at one site and new ones are refused.

**Found by** the developer of V6's fix (a model), by reading, and then shown with V6's script.

**How it shows.** West filled up with narrowed packs under 0.6.0. All nodes were then upgraded. After 150 s it still had 77 of 80 packs, 4 of them wide. That was one run.

**Cause.** By reading, widening writes the new shards before it drops the old. V6's fix keeps the headroom free for that, and 0.6.0 had used it up.

**What to do.** Add nodes or disk to that cell. Or empty its data folders again, with all its nodes up, while the other site is whole.

**Not built.** The cell could drop a few narrowed packs that the twin has, and copy them again. That gives up a second copy on the twin's word, and needs a new log command. No attempt was made.

**Test.** `TestKnownBug_F171_ARefillThatHasUsedItsHeadroomWidensNothing`. With the three late nodes still empty, it did not stick.
