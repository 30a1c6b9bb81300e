# S31: One source at its quota blocked other sources' large backups

Fixed. A quota's refusal starts no cleanup, and only an upload that has itself found no room waits for one.

**Who found it.** A tester of the data path.

**How it showed.** The disks were 85% full, a backup had been interrupted, and a client slept in mid-backup. A source ran into its quota and hung. Another source's backup of 2 MiB then waited five minutes and exited 5.

**Cause.** Once space was low, a gateway took a quota's refusal for lack of room, and began a cleanup. Until that ended it refused every put, even those that fitted, and the cleanup waited for the sleeper.

**Fix.** A quota's refusals are marked, and go straight to the client. While a node makes room it holds back only the uploads that have found none, and lets each try the disks again every 15 seconds.

**Tests.** `TestASourceAtItsQuotaHoldsUpNoOther` and `TestBackupsThatFitDoNotWaitForCleanup`. Both fail without the fix.

**Cost.** On a full cluster each try can leave some shards that have no place, until the next compaction.
