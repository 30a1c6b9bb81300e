# TK4: One lost key stopped every rotation

Fixed. No release had it.

**Who found it.** A tester (a model), who attacked the fix for [KE1](KE1-rolling-start-destroys-keys.md) on real programs.

**How it showed.** A node was down while a locked backup's key was repaired, and that key was then lost at both sites. With all nodes up and none in doubt, `secret rotate` never completed.

**Cause.** The node kept its shard of the replaced secret, since the successor never opened, and the rotation waited for that shard. The count of old keys already left out lost ones.

**Fix.** Nothing waits for a replaced shard of a key that is logged as lost. The shard stays, since a disk may come back. If the key then opens, it is rewritten under the secret in force.

**Test.** `TestTK4_AReplacedShardOfALostKeyHoldsUpNoRotation`.

**Cost.** None. `status` still warns that the node keeps a replaced shard.
