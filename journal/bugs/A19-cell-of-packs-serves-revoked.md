# A19: A cell that holds only packs served a revoked credential

Fixed. Such a cell's nodes ask a cell 0 for the map before each client's call.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `revoke` exited 0 while such a cell had yet to hear of it. The revoked administrator then had one of its nodes issue a new administrator's credential.

**Cause.** A revocation waits only for the catalog cells, and a node's lease on the map came from its own cell. Any node passes a change on to cell 0.

**Fix.** Outside the catalog cells there is no lease. The node asks a cell 0 at either site, which answers under its own.

**Test.** `TestACellOfPacksThatMissedARevocationServesNothingAsItReturns`, which fails without the fix.

**Cost.** `audit` and `check` take one more call for each page from such a cell, and need a cell 0 in its reach. Backups and restores do not go there.

**Rejected.** Waiting for every cell: one of hundreds that is down would keep each revocation at exit 6.
