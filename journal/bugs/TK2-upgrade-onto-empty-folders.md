# TK2: A first start of the new release on empty folders destroyed keys

Fixed, at any format level.

**Who found it.** A tester (a model), who attacked the fix for [KE1](KE1-rolling-start-destroys-keys.md) on real programs.

**How it showed.** In a rolling upgrade, four nodes of each site came up on empty mount points after a reboot of 35 s. None was in doubt. Keys were later repaired onto them, and with the right disks back 100 of 100 locked backups had no key.

**Cause.** A node that remembered no stamp was taken to be new. Its shards had been moved away during the reboot, so it lacked nothing either. A node that had lost its state folder went the same way.

**Fix.** Where no stamp is remembered, any other sign of a former disk raises [doubt](../doubt-about-disks.md). There are two:

- The mark says that the node has served, and its log or its file of key slots is missing.
- The cell's roster lists the node under another Raft ID. That needs no state folder.

To doubt every node that starts empty would have been simpler. But each `node add` would then need `accept-disk`, and three at once would stop merging for a week.

**Tests.** The four called `TestTK2_`, in `node/tests/wrongdisks` and `stores/doubt`.

**Cost.** A node whose log is found damaged at the very first start of this release is in doubt, although its disk is right.

**Old copies.** These show neither sign, so the node also [compares its log with its mark](../doubt-about-disks.md#what-the-machine-itself-cannot-tell). `TestTK2_AnUpgradeOnOldCopiesOfTheDisksDestroysNoKey` fails without that.

**What is left.** The seat is seen only in the first run. So below level 5 a node that has lost its state folder too, and restarts before any cellmate answers, is trusted.

`TestR14_AGroupThatIsLostWithALogLosesItsShardsIfTheTwinHeardOfIt` then failed in 39 of 60 runs. Its five emptied nodes are now in doubt, so the earlier backup rightly kept replaced shards, which the test counted as strays. It now accepts the new disks first, as the runbook asks, and its assertion is unchanged.
