# P21: A hung disk of keys stalled backups, and its node was never demoted

Fixed. The probes of a slow node try its `key_dir` too, and one that goes on hanging ends the node ([P20](P20-hung-disk-hung-commands.md)).

**Who found it.** A tester of the core.

**How it showed.** With one node's `key_dir` frozen, small backups took 10 to 130 seconds, and `status` said "Healthy".

**Cause.** The late calls made the node suspect, but the probes timed only its data folder, so it passed them.

**Test.** `TestANodeWhoseKeyDiskHangsIsDemoted`. In the tester's script no backup took more than a second.

**Cost.** One more sync in a probe, on nodes with a `key_dir`.

**Not taken.** Sending a late key shard to a spare too, as is done for packs. The backups under way wait until the demotion: in simulated time, 2 of 8 runs had one of 3 to 4 seconds. But each such race would leave a seventh shard of a secret.
