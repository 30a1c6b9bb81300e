# F163: The trail lacked a forced start, and some losses of parked backups

Fixed.

**Found by** the developer of V4's fix, by reading (a model).

**How it showed.** `--force-from-survivors` stood in for silent marks, and left no entry. If the only nodes whose marks showed a lost parked backup were down when their cell met its twin, there was no `lost-parked` either.

**Cause.** Nothing wrote the first. Only the leader looked for the second, once, among the nodes that answered.

**Fix.** A node that was given the flag, or that lets it stand in for marks, logs `forced-start` before it serves. Each node compares its own mark with the log before it lowers it, and logs `lost-parked` once for each stamp.

**What is left.** If the cell takes something else alone before such a node returns, the newer stamp hides the loss from it.

**Cost.** Nodes whose marks differ may log one loss twice.

**Test.** `TestR16_AForcedStartIsAudited` and `TestR24_ANodeThatReturnsLateTellsOfALostParkedBackup`.
