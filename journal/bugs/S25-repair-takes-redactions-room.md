# S25: On a full cluster, repair took the room of redactions

Fixed. Shards that are taken over from another node stop short of what redactions may use, and those stop short of what a node's repairs of its own may.

**Who found it.** A tester of the data path.

**How it showed.** One node of a full cluster was down for 20 seconds. From then on every redaction exited 5, even after `gc --wait`.

**Cause.** Repair could fill half of the headroom, and a redaction only the first quarter of the same. Shards that have moved never move back.
Repairs side by side also each checked the space before any wrote, so nodes passed their capacity. And nothing woke compaction to free the copies that a repair had replaced.

**Fix.** What gives its space back soonest may go furthest: taking over shards up to four eighths of the headroom, a redaction's trees five, and replacing a node's own copy six.
A put reserves its room. A repair on a full disk wakes compaction.

**Test.** `TestTakingOverShardsLeavesRoomForRedactionsAndForRot` fails without the fix.

**Cost.** Redactions that nobody follows with cleanup can use up the room for taking over shards. Logs and rewrites are sure of a quarter of the headroom, where they had half.
