# F167: A data folder that was copied elsewhere kept its key shards, and nothing said so

Partly fixed. The rest is the known limit on copies of the folders that hold keys.

**Found by** a tester of the operator's tools, by reading (a model).

**How it showed.** The runbook's steps for a new disk or a new `data_dir` left the old file of key shards behind, where no erasure reaches it.

**Cause.** They did not say to destroy it.

**Fix.** They do, and so does the node's refusal of a new mount. `status` names the shards in any former `data_dir` until they are gone.

**Why the node does not wipe them.** It cannot see under a mount. And a new `data_dir` may be a mistake in every config, after which the old folders have the only keys.

**Cost.** A few looks at the disk for each start.

**Test.** `TestR15_StatusNamesTheKeyShardsInAFormerDataFolder`.
