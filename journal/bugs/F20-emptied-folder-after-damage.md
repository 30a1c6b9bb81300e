# F20: After a damaged backup, an emptied folder was saved

Fixed. It needs level 3 and a new client.

**Found by** a tester of the operator's tools (a model).

**How it showed.** One chunk of a source's last backup was lost. Another of its folders was then found empty, and the next backup exited 0 with no mark.

**Cause.** A damaged or unconfirmed backup is no parent, and only the parent was asked what the folder had held.

**Fix.** That of [E3](E3-another-series-in-between.md): the gateway looks in the series' last backup. If it cannot read that, it tries up to seven before it.
If none can be read, the backup is saved, and policies spare the one before it for 30 days. Refusing it would stop every source with an empty folder while a few nodes are down.

The same tester found two more by reading. A source's mounts were forgotten if its last backup could not be opened, and now come from the last one that can.
And a backup that was known to be lost still let the last good one expire until a check had marked it. The planner now asks the list of losses itself.

**What is left.** If none of those eight can be opened just then, the mounts are still forgotten. That is [F20a](F20a-mounts-forgotten-while-keys-are-out-of-reach.md).

**Cost.** While a site lists any loss, each plan reads its backups' refs.

**Tests.** `TestR17_ADamagedBackupHidesNoEmptiedFolder`, `TestR17_ASourcesMountsOutlastABackupThatCannotBeOpened` and `TestR17_ABackupThatIsKnownToBeLostDisplacesNoneBeforeItIsMarked`.
