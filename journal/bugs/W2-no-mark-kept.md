# W2: A node that kept no mark served erased backups

Fixed. A node that cannot keep its state folder does not start.

**Found by** a model that [tried the manual's warnings](../warnings.md).

**How it showed.** Nodes ran without systemd, from a config folder that they could not write. `status` said "Healthy", with a warning. One site then went back to old data disks while the other was down, and restored an erased backup with exit 0.

**Cause.** The state folder was optional, so that a cluster of 0.3.0 would start after an upgrade without a change to its configs. Only the mark in it tells old disks from a loss of power.

**Fix.** The node refuses, and names `state_dir`. The branches for a node without a mark are gone. The note of [its mounts](N1-bare-mount-points.md) needs the folder too.

**Cost.** A node whose state disk has failed stays down until it has another, which is one failed node. An upgrade step for those who saw the warning.

**Test.** `TestANodeWithoutAStateFolderDoesNotStart` in `shapes`.
