# T43: The report calls a source new once its older backups have expired

Fixed in 0.6.0: see [N18](N18-reports-misled.md). The rest of this page describes 0.5.0.

**Who found it.** A tester, by reading.

**How it shows.** A central scheduler backs a source up before the window and after it. The report has it under `missed`, as `caught_up`. Once the first backup has expired, it is among `new_sources`.

**Cause.** The report knows a source's age from its credentials, its backups, and the record that [T20](T20-report-forgets-expired-source.md) added. That is made only when an expiry leaves no backup.

**Weighed, and not built.** A source that really is new gives the same listing, so no rule of the report's can tell them apart. To keep each source's first date changes what the log stores at a commit or an expiry, and would leave the name of a source whose backups were all erased.

**Test.** `TestASourceWhoseOlderBackupsHaveExpiredIsNotNew`.
