# E9: Two dumps whose numbers equalled their start times displaced each other

Fixed. It needs level 3, since earlier records do not have the number.

**Found by** a review of the known limits (a model), by reading.

**How it showed.** `db_20270108_1002` begins at 10:02 and `db_20270108_1003` at 10:03. They counted as one series, and a policy expired the only backup of one.

**Cause.** [W1](W1-one-series-for-a-source.md) showed that the two cannot be told from one job that puts the time in its name, and took them for that.

**Fix.** A record has a second tag, its strand, which keeps such digits. Policies keep what they would of each strand alone. Locks and comparisons still go by the series.

**Cost.** A job that writes its start as bare digits keeps backups for each different time: 24 times as many if it is hourly, and nearly all if it names seconds and starts at random. A `T` before the time avoids that.

**Tests.** `TestR17_APolicyKeepsTheNewestBackupOfEachThingThatASourceSaves` and `TestR17_StrandsAreKeptApartAndLockedTogether`.
