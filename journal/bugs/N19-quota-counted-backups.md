# N19: A quota stopped a source at 20,000 backups

Fixed. A quota limits only bytes, and a source that it refuses is named.

**Found by** a tester of 0.5.0 (a model), who started from public reports of faults.

**How it showed.** Following the manual, WAL archiving stopped after 20,022 segments, at 81 MiB of a 20 TiB quota. Each try exited 5, so PostgreSQL repeated it for ever, and `status` said "Healthy".

**Cause.** A commit added up all of its source's backups, at least once in 16, and the limit bounded that work.

**Fix.** The catalog keeps [an account for each source](../quotas.md#a-running-account). Each node reports the sources that it has refused, for `status` and for the alert `LockvaultQuotaRefuses`.
A commit that needs sizes from a cell that is down now fails for good after one election's time ([S38](S38-loose-bound-needs-the-cell.md)). It had been repeated for minutes, since the client's own cell was well.

**Tests.** `TestAQuotaLimitsBytesAndNotTheNumberOfBackups`, `TestASourceAtItsQuotaCostsTheSameWithAnyNumberOfBackups`, `TestAnAccountCoversAllThatASourceKeepsAndGoesWithIt`, `TestStatusNamesASourceThatItsQuotaRefuses` and `TestABackupThatAQuotaCannotJudgeFailsSoon`.

**Cost.** A commit under a quota writes up to four more rows on every replica, and every commit reads one. The metrics can now name a source.
