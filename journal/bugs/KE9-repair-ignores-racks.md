# KE9: Repair put three shards in one rack

Fixed. Every placement prefers a rack with fewer than two of the shards, and what had to crowd a rack is spread again.

**Who found it.** A tester (a model), on 0.8.0.

**How it showed.** In four racks of three disks, one node was down for 15 s. Once `status` was healthy again, the loss of one rack left the site unable to restore 3 of 60 backups.

**Cause.** A dead node's successors were chosen by a hash alone. Spares and a key's new holders could crowd a rack too, and nothing ever looked again.

**Fix.** `site.Racks` has the rule. Successors, spares and a key's new holders go to a rack that has room, and to any other only if there is none.
An audit has one node take over a shard from a crowded rack, and the leader rewrites crowded keys. Until then `status` is `degraded` and `failures_tolerated` is 1 at most, unless the cell's racks allow nothing better.
At first it only warned, since any two nodes may still go. But an operator who reads "healthy" and 2 takes a rack down. A 0 would have called the data at risk, although the other site is whole.

**Tests.** The `TestKE9_` tests of `site`, `repair`, `keys` and `health`. The tester's script showed the bug in two runs of six, so its pass proves little.

**Cost.** Nothing in a cell with at most two nodes in each rack. In others, an audit counts each pack's racks, and the leader reads the sums of its keys every 10 s.
