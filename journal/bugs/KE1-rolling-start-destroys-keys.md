# KE1: A rolling start on wrong disks destroyed keys

Fixed. A replaced secret stays until its successor opens the key from four nodes that cannot be on the wrong disks.

**Who found it.** A tester (a model), on 0.8.0.

**How it showed.** Four nodes of each site restarted in turn on empty folders. With the right disks back, up to 250 of 300 locked backups had no key at either site.

**Cause.** Repair destroyed the old secret as soon as the log named a new one. It preferred the holders that had given the old secret, but after one rewrite a node on a wrong disk was such a holder.

**Fix.** [Doubt about disks](../doubt-about-disks.md). Each holder proves the successor before it destroys its shard, and the log carries every wrap that may be needed. Readers fall back on those wraps.
A rotation waits for a kept secret. An erasure destroys it with the rest. It all works at format level 4.

**Tests.** Those of `node/tests/wrongdisks`, of which the five for KE1, KE2 and KE8 fail on 0.8.0, and `TestR32_ARotationIsIncompleteWhileAnOldSecretIsKept`. The simulation's kind `wrong` failed on 0.8.0 in four seeds of four.
One case of `TestR8_ABackupWhoseKeyWasRepairedOntoTheWrongDisksIsListedAsCopying` expected a site to lose a key after five repairs. It now demands that the key opens.
The simulation at first emptied three disks at both sites at one moment. Its judge then rightly saw backups listed as damaged until the disks were back, so the sites now take turns at three.

**Cost.** Each holder of a replaced secret fetches four shards of the new one. A start writes three small files. An administrator runs `node accept-disk` after a swap, or has a warning for a week.
A kept secret takes 64 bytes on each holder, and about 85 in the backup's record.
