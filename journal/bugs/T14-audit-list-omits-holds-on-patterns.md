# T14: `audit list --source` left out the holds on patterns

Fixed. It lists a hold or a release whose pattern covers the source.

**Who found it.** A developer who attacked fixes that others had written.

`audit list --source db-1` showed no hold on `db-*`, although that was why erasures were refused. The filter compared names, and now calls `AuditEvent.Concerns`.

Test: two more checks in `TestR17_ASourceStaysWithItsBackupsWhenACatalogCellIsAdded`. The fix costs nothing.
