# Z9: Dumps that were named by the time of day never expired, and nothing said why

Fixed in 0.8.0. Released in 0.7.0.

**Found by** a tester (a model) who went through other tools' public bug reports.

**How it showed.** Dumps were named by `date +%F_%H-%M-%S`, and started at another second each night. A policy kept them all.

**Cause.** Digits without a `T` or a colon may be a ward or a port, so each number kept backups of its own.

**Fix.** Three parts that equal the run's own start are taken for a time. For the other names, `backup` warns and `policy preview` counts the backups that stay.

**Weighed.** Six bare digits that equal the start are nearly always a time too. But a batch that exports accounts 100200 to 100299 at 10:02 would lose some. Seconds since 1970 are not thinned either: they are often the whole name, so two databases would become one series.
Stored backups keep their strands, so that the upgrade expires none of them.

**Tests.** The `TestZ9_` tests in `formats/policy` and `node/tests/expiry`.
