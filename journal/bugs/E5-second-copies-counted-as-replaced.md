# E5: Unchanged files counted as replaced

Fixed. A second name stores nothing again only at level 3, with a new client.

**Found by** testers of the nodes and of the operator's tools (models).

**How it showed.** Files whose chunks were sent again in an outage, or parked at both sites, raised two alarms in a row. That raised the habit, and a real attack then went unmarked. A second name for a large file stored 27 MiB again.

**Cause.** A chunk was new if the earlier backup lacked its ref. A file with several names could hold no split chunk, since its names were matched by how their chunks were stored.

**Fix.** Trees are compared by their chunks' keys, and a split chunk by the key of the whole. A file's names are matched in the same way, so it may stay split. See [the design](../last-good-backup.md).

**Cost.** A commit that has any new chunk now reads its predecessor's key, and the nodes that differ. A client of 0.6.0 may restore two names of a split file as two files, if the file had no usable change time.

**Tests.** `TestR30_ASecondCopyOfTheSameFilesRaisesNoAlarm`, `TestR30_AnotherCutOfTheSameBytesIsNotNew`, `TestTheNamesOfAFileAreMatchedHoweverEachIsStored` and `TestASplitFileIsRolledBackAndMayGainALink`.
