# D27: A replaced site that still ran denied the backups made since

Fixed. A client checks "no such backup" with the other site, and drops a node that has been replaced.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** East was cut off and replaced, and kept running. A client with the old map got exit 4 from it for a restore or a hold of a later backup, though it reached every node.

**Cause.** The fix of [D10](D10-replaced-site-restores-erased.md) marks answers, and an error carries no mark. By reading, it also judged by the map at the time of the check:
in a listing of several cells, one cell's check could bring the new map, and the next old answer then passed.

**Fix.** `Cluster.CallNode`, through which every call about one backup goes. The check now asks whether the node that answered is in the map.

**Test.** The end of `TestR8_AReplacedSiteThatStillRunsRestoresNoErasedBackup` fails without the fix.

**Cost.** Exit 4 for a whole ID takes one more round of calls to the other site, and up to 4 seconds if that is silent.
