# EX6: A parked backup was filed after a newer one, which then expired

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** A backup was parked under fast clocks, and its site was down for 80 s before it could commit it. Or the cut lasted under 2 s, while the cell's orders were ahead of the date. The parked backup was then filed as the newest, `latest` gave old files, and the policy expired the real newest.

**Cause.** Dates alone placed a parked backup among the other site's commits, and a cell knew of a cut only by a gap in its dates. The planner tried parked backups later than they were filed, and never earlier.

**Fix.** At any level, a parked backup is a [witness](../expiry-by-witness.md) only for those that it surely follows: by its own site's log, or else by the servers' dates with their leeway and by the client's clock. The rules also keep what they would if it had come as early as it may have.

At level 5 the order is right too (`catalog/order_by_log.go`). A commit of both sites that was logged after the parking is newer, unless the servers' dates and the client's clock all say otherwise. The twin's `expect` makes its next commits leave room, however short the cut was.

**Cost.** Within the allowed skew of a cut, a source keeps one more backup until its next ordinary one. Below level 5, `latest` can still be wrong, and backups that were filed wrongly stay where they are.

**Tests.** The `TestEX6_` tests in `node/tests/witness`, `log/catalog` and `formats/policy`.
