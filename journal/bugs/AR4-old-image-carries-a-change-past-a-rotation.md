# AR4: A node on an old image carried a change past a rotation

Fixed for single nodes. The map is guarded at any format level, and the log and the records from level 5.

**Found by** a tester (a model), on real programs. The manual had warned of a change to the map.

**How it showed.** After a complete rotation, one node started on an older image of its machine, beside nodes that ran on the replaced secret. Those set a policy. The node then joined the true cluster, which took the policy up and expired a backup. In another run a quota crossed.

**Cause.** Maps and records are merged wherever two copies meet, whatever secret they were changed under. The same merge took the generation that had come further, so a thief who rotated twice in his copy could have replaced the cluster's secret too.

**Fix.** A copy that has never heard of the secret in force can do no harm. [The design](../void-under-a-replaced-secret.md) has the reasons.

- Such a map adds only what protects data (`settings/salvage.go`). At first it added nothing, which caused [TK1 and TK5](TK1-late-node-voided-a-hold-and-a-cell.md).
- Such a copy of the records, or such a log, is not read, and the node empties its own (`recordstore/generations.go`).
- A node refuses a map whose secret does not open the keys that it has in force, and a later generation's map from a node that this does not admit.

**Tests.** In `node/tests/rotation/images_test.go`. `TestAR4_AnOldImageCarriesNothingPastARotation` has the thief set a policy and a quota, place and release holds, revoke a machine and erase a backup. `TestAR4_WhatOneSiteTookAloneDuringARotationSurvives` guards against voiding too much.

**Not fixed.** A thief who has fed most of a cell 0 has written its log, and his erasures and records are merged as any history's are. `TestKnownBug_AR4_` shows that. An honest site on images leaves the same log, so voiding it would lose confirmed backups. One step is left to try: to hold back such a log's removals, as the last guard does, until an officer rules. That needs the log to note where its map gave way. The design lists the lesser gaps.

**Cost.** After a rotation, a node of cell 0 decodes its logged map once more each time that it reads the log's records.
