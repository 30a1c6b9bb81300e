# EX8: An edited script's dumps expired another database's

Fixed in 0.9.0, at every format level. It needs the new agent.

**Found by** a tester who tried the journal's suspected faults (a model).

**How it showed.** A job's script was edited to dump another database. No run was refused, and a policy expired the last dump of the first.

**Cause.** A dump's series is its job and its file's name. Nothing knew what had made it.

**Fix.** The agent labels each dump with a digest of its command. A dump is a witness for an earlier one only if it has that one's digest, so the manifests of a named job's streams are always compared before an expiry.

**Not chosen.** With the digest in the series or the strand, every edit would have kept a whole set of periods' backups for good, and in the series it would also have left the first dump after an edit uncompared. A field in the record would have saved the comparison, but only from level 5.

**Not covered.** An edit of a file that the command reads, and one that falls between the last dump of an agent of 0.8.0 and the first of the new one. To keep every job's last unlabelled dump would have cost each database a dump for good.

**Tests.** `TestEX8_*` in `internal/node/tests/witness` and `internal/operator/agent`.

**Cost.** One dump is kept for each version of a command, also for a harmless edit or an upgraded program. The expiry of a named job's stream reads two manifests, or up to five.
