# D84: A reinstated backup stayed without its key at the other site

Fixed. Repair fetches such a key, and until it has, `status` says so and the site that has it is not replaced.

**Who found it.** A tester of the fix of [D77](D77-replacement-took-a-held-key.md).

**How it showed.** Three of the key's holders were down, and `reinstate` exited 6. They came back, and `status` was healthy, but the other site could not restore the backup. `site replace` then lost its only key.

**Cause.** The command fetched the key once. Repair leaves a record without shards to a copy of the cell, and none was under way. A replacement checked only the survivor's chunks.

**Fix.** In a cell that is whole, the leader repairs a reinstated record that has no shards, and looks for one whenever such a record is filed. A replacement is refused while the survivor has one.

**Tests.** `TestR13_AReinstatedBackupGetsItsKeyThoughTheCommandFailed` and `TestR8_ASiteIsNotReplacedWhileOnlyItHasAReinstatedKey` fail without the fix.

**Cost.** One more scan of the catalog for a replacement.
