# F171: A refill that filled up under 0.6.0 stays stuck after the upgrade

Fixed from format level 3, so such a cell goes on after `upgrade finish`.

**Found by** the developer of V6's fix (a model), by reading, and then shown with V6's script.

**How it showed.** West filled up with narrowed packs under 0.6.0. All nodes were then upgraded. After 150 s it still had 77 of 80 packs, 4 of them wide. That was one run.

**Cause.** By reading, widening writes the new shards before it drops the old. V6's fix keeps the headroom free for that, and 0.6.0 had used it up.

**Fix.** Copies stop at half of the headroom. If not one pack can be widened even after a compaction, its shards may now fill three quarters, as other shards may whose earlier copy is about to go (`Cell.WriteWidened`).

**What failed.** At first that room went to as many packs as fitted. They had much the same holders, so the other nodes filled up, and the test stuck in 4 runs of 10. It now takes one pack, compacts, and chooses again.

**Weighed.** The cell could drop a few narrowed packs that the twin has, and copy them again. That gives up a second copy on the twin's word, and needs a new log command.

**Cost.** A field in two calls between nodes. While that room is in use, the cell has none for a redaction. On a disk so small that a quarter of its headroom holds no shard, the fix may not help.

**Test.** `TestARefillThatHasUsedItsHeadroomStillWidensItsPacks`. The earlier test gave three nodes a capacity of one byte, so no fix could have placed ten shards. Two forms in which those three held no narrowed pack stopped after three or four packs: they gain nothing by widening, and no cellmate had enough room to relieve them.
V6's script, with the filling done by 0.6.0, finished its copy in one run, and stayed at 77 of 80 packs in one without the fix.
