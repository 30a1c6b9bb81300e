# TN2: `gc --wait` missed a merge in flight

Fixed. A compaction outwaits every merge, rebuild and move that began before its trim.

**Who found it.** A tester (a model), before 0.9.0 was released. It did not show on 0.8.0 in 13 rounds, and nobody knows why.

**How it showed.** A node of each site froze for 0.5 s while the leader merged small packs. `gc --wait` exited 0 and named no node, but whole erased chunks lay on the disks until the next `gc --wait`. No key opened them.

**Cause.** The merge read its chunks before the sweep, and wrote them after the nodes had listed their shards. A compaction waited only for moves, and only on the node that took them.

**Fix.** Each node notes its merges, rebuilds and moves, from before they look up the kept slots until they are logged. After the trim, every node waits for those that it has begun. Only when all have answered does any list its shards. A later job sees the trim, and leaves the dead slots out.

Raising the log's fence was considered, and not built. It refuses the late merge but leaves its shards on the disks, does not see a rebuild in place, and makes backups write their packs again.

**Test.** `TestTN2_ACompactionWipesWhatAMergeReadBeforeTheSweep`, at levels 4 and 5. Without the fix it failed 10 runs of 10. Rebuilds and moves follow the same rule, but have no test of this race.

**Cost.** One more call to each node, `repair.outwait`, and the wait for the batches under way. Below level 5 the first call is `repair.compact`, so each node scans its shards twice. Routine compaction and backups are unchanged. A node of 0.8.0 does not wait for its merges or rebuilds.

**Not covered,** by reading alone: a copy of a pack from the other site, a mend of wrong bytes, and a single shard that reaches a slow node after its writer has given that node up.
