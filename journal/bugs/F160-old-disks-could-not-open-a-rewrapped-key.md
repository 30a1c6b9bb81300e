# F160: Old disks could not open a key that had been wrapped anew

Fixed. It needs format level 3.

**Found by** a tester of the operator's tools (a model).

**How it showed.** Seven of a cell's disks went back to before a `node replace`, the new node kept its disk, and the other site was lost. An older backup's key was called lost, although those disks had five shards of it.

**Cause.** The cell went by the best log, which was the new node's. That named the secret which the replacement had made, and had dropped the key's wrap under the one that the old disks held.

**Fix.** A repair logs the last four wraps beside the new one. If neither site can give a key, it tries those (`keys/earlier.go`). The shards were kept already: none that is found on a disk is destroyed until another secret opens the key.

**What is left.** Disks from before more than four repairs of a key do not open it. The key is served only once it has been rewritten, which takes six nodes.

**Cost.** About 85 bytes of a backup's record for each repair of its key, and 340 at most. Erasure is no weaker, since old wraps were in old log files anyway, and R15 destroys the shards of every secret.

**Test.** `TestR21_OldDisksOpenAKeyThatWasWrappedAnewSince`.
