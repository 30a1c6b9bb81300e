# L54: With several catalog cells, a backup that is dated ahead puts `list` out of order

Open. The cells keep no common order, and their dates do not give one once a clock has been wrong.

**Who found it.** A tester who checked a record of requests against the promises. It is what the fix of [L41](L41-listing-out-of-order.md) left.

**How it shows.** Backup A commits in cell 0 while a site's clocks are ten minutes fast. They are put right, B commits in cell 0, and two seconds later C in cell 1. The listing of all sources is C, A, B. One source's listing, and so `latest`, is right. Only backups made before the true time reaches A's date are out of place, and none is missing.

**Cause.** Each cell lists in the order of its commits, and the client merges by the dates of the cells' next rows.

**Why no merge is right.** Cell 0 holds A at 12:10 and then B at 12:00, and cell 1 holds C at 12:00:02. If A's clock was fast, the true order is A, B, C. If A's was right and the clocks were set back before B, it is C, A, B. Both histories leave the same records.

**Weighed.** To take each row as no later than the rows behind it is right for the first history and wrong for the second. It also parts the rows that all cells dated ahead together, which are in order now, and it cannot see past a page. To sort by date puts a source's newest backup before an older one, against `latest`. An order across cells needs every commit to pass through one log, or to ask every other cell, and then one cell's outage would stop all backups.

**Test.** `TestKnownBug_L54_ABackupThatIsDatedAheadHoldsBackItsCellsRows`.
