# AR4: A node on an old image carried a change past a rotation

Fixed. The map is guarded at any format level, and the log and the records from level 5.

**Found by** a tester (a model), on real programs. The manual had warned of a change to the map.

**How it showed.** After a complete rotation, one node started on an older image of its machine, beside nodes that ran on the replaced secret. Those set a policy. The node then joined the true cluster, which took the policy up and expired a backup. In another run a quota crossed.

**Cause.** Maps and records are merged wherever two copies meet, whatever secret they were changed under. The same merge took the generation that had come further, so a thief who rotated twice in his copy could have replaced the cluster's secret too.

**Fix.** A copy that has never heard of the secret in force has no say. [The design](../void-under-a-replaced-secret.md) has the reasons.

- Such a map adds nothing, and its node takes the cluster's whole (`settings/generations.go`).
- Such a copy of the records, or such a log, is not read, and the node empties its own (`recordstore/generations.go`).
- A node refuses a map whose secret does not open the keys that it has in force, and a later generation's map from a node that this does not admit.

**Tests.** In `node/tests/rotation/images_test.go`. `TestAR4_AnOldImageCarriesNothingPastARotation` has the thief set a policy and a quota, place and release holds, revoke a machine and erase a backup. `TestAR4_WhatOneSiteTookAloneDuringARotationSurvives` guards against voiding too much.

**Cost.** If both sites go back to images from before a rotation, run with their old configs, and newer disks then return, the holds on sources and the policies of that interval are void. The nodes log that. After a rotation, a node of cell 0 decodes its logged map once more each time that it reads the log's records.
