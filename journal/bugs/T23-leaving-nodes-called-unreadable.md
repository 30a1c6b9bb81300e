# T23: `status` called data unreadable while three running nodes were leaving

Fixed. A key's shard on a leaving node counts as readable while that node runs.

**Who found it.** A tester of the fix of [T17](T17-leaving-nodes-stopped-backups.md).

**How it showed.** Three running nodes of east were being replaced. `status` said that some data could be read only at west, and with west stopped that some backups could not be restored. East restored them all.

**Cause.** One count served both for the shards that must move and for those that cannot be read.

**Fix.** They are counted apart, as they are for packs.

**Test.** `TestBackupsGoOnUntilSuccessorsStart` demands the margin too, and fails without the fix.

**Cost.** None.
