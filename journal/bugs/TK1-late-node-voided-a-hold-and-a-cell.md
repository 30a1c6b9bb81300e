# TK1 and TK5: One late node voided a legal hold, and a whole cell

Fixed. No release had it: the fix for [AR4](AR4-old-image-carries-a-change-past-a-rotation.md) caused it.

**Found by** a tester (a model), on real programs.

**How it showed.** Both sites went back to images from before a rotation, and served. One node then started on its newer disk. A hold that had been acknowledged vanished, and its backup could be erased (TK1). A cell that had been added left the map, and 4 of 8 locked backups restored at neither site (TK5).

**Cause.** A map that had never heard of the secret in force was dropped whole, as a thief's. An honest history from images looks the same.

**Fix.** Such a map loses only what could destroy or admit (`settings/salvage.go`). Its holds and its policies' locks stand. If it has nodes of its own, no node merges it, whichever site it comes from, and `status` reports the other history. [The design](../void-under-a-replaced-secret.md#a-wrong-guess) has each part.

**Tests.** `TestTK1_` and `TestTK5_`, in `settings/salvage_test.go` and `node/tests/rotation/late_test.go`. `TestAR4_AnOldImageCarriesNothingPastARotation` had required the thief's 20 holds to vanish. It now requires them to stand, beside the one that he released.

**Cost.** A thief can place holds and locks through a node on an old image. A late node that meets new nodes stays out until it is wiped. Settings that an honest history changed, and its policies that only expire backups, must be set again, and only the nodes' logs say so.
