# F160: Old disks could not open a key that had been wrapped anew

Fixed. It needs format level 3.

**Found by** a tester of the operator's tools (a model).

**How it showed.** Seven of a cell's disks went back to before a `node replace`, the new node kept its disk, and the other site was lost. An older backup's key was called lost, although those disks had five shards of it.

**Cause.** The cell went by the best log, which was the new node's. That named the secret which the replacement had made, and had dropped the key's wrap under the one that the old disks held.

**Fix.** A repair logs the last four wraps beside the new one. If neither site can give a key, it tries those (`keys/earlier.go`). The shards were kept already: none that is found on a disk is destroyed until another secret opens the key.

**What is left.** Disks from before more than four repairs of a key do not open it. The key is served only once it has been rewritten, which takes six nodes.

Nor do disks that had only three of its shards. A test that put five nodes on old disks, let the key be repaired, and then gave them their own disks back and stopped the twin, failed in 8 of 24 runs.
In all 8 the five had held three shards; all 13 runs with four or five passed. The other three holders had destroyed theirs after the repair, and had three of the new secret. So no secret had four, and the site rightly listed the backup as `copying`.
That is the loss of five disks and the other site. Keeping the old shards would not do: two nodes may miss an erasure, and their shards and the three on the disks that were taken out would open the key.

**Cost.** About 85 bytes of a backup's record for each repair of its key, and 340 at most. Erasure is no weaker, since old wraps were in old log files anyway, and R15 destroys the shards of every secret.

**Tests.** `TestR21_OldDisksOpenAKeyThatWasWrappedAnewSince` and `TestR8_ABackupWhoseKeyWasRepairedOntoTheWrongDisksIsListedAsCopying`, which picks its five nodes by the shards that they hold.
