# T8: `status` said that data was at risk after `cell add`

Fixed. A cell that takes no packs yet counts for neither risk nor what works.

**Who found it.** The review of 0.4.0.

**How it showed.** Until the new nodes ran, `status` said "impaired", and that some backups could not be restored. Everything worked.

**Cause.** The verdict counted every cell without a leader as one whose data cannot be read.

**Fix.** The reply says which cells are unused. Their nodes are still listed as down, so the cluster is "degraded" until they run.

**Test.** `TestACellThatWaitsForAHostFailsNoCommandAndPutsNoDataAtRisk`, which fails without the fix.

**Cost.** One field in the reply.

**Attacked.** The alerts still called such a cell critical: see T12.
