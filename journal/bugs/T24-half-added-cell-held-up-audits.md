# T24: A cell that waited for a host held up audits, cases and previews

Fixed. These commands pass over a cell that is still being added.

**Who found it.** A developer, by reading.

**How it showed.** After `cell add`, one of the new hosts did not start. `audit list`, `audit verify`, `find`, `case open`, `case show`, `case close` and a policy's preview exited 5, though the runbook says that only cleanup and `check` wait.

**Cause.** They asked every cell of the map, and the new one serves nothing.

**Fix.** Searches and previews ask only the catalog cells, by a current map. A closing releases no leftovers in a cell that has never taken packs.
An audit leaves out such a cell if it does not answer, unless `--since` names a trail of it.

**Test.** `TestACellThatWaitsForAHostHoldsUpNoAuditCaseOrPreview` fails without the fix.

**Cost.** A new cell that has served, and has stopped before it took packs, may have a refusal in its trail. `audit list` shows that only once the cell runs again.
