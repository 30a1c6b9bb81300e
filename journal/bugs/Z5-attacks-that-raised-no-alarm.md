# Z5: Three attacks raised no alarm, and `last-normal` gave their result

Fixed in 0.8.0. Released in 0.7.0 and earlier.

**Found by** a reviewer (a model), with scripts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A job gained a path on the night of an attack. | Other paths made another series, whose first backup was compared with nothing. | A line's first backup is compared with a [donor](../lines.md#a-lines-first-backup). |
| Three backups saw 9%, 40% and 51% of a quiet source replaced. | Each raised the usual change for the next. | A rise that raised no alarm [counts only after 20 hours](../lines.md#the-usual-change). This needs format level 4. |
| A disk was wiped into holes. | The record said `suspect`, but only policies read that. | Listings say `doubtful`, and `last-normal` exits 2. |

The first fix missed Windows, as a tester (a model) saw under Wine. The search for donors skipped each record with a name's hash as a stream's, and a backup of `C:\Data` has one too, since that path has no forward slash.
Now the manifest decides. The price is that a line's first backup also reads the keys of the source's recent dumps.

An attack that is spread over several days can still pass, as the manual says.

**Tests.** Those that begin `TestZ5_`, and `TestR17_AFileThatIsWipedIntoHolesSparesItsLastBackup`.
