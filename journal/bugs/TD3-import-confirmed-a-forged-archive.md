# TD3: An import made a forged archive a confirmed one

Fixed, in the client.

**Found by** a tester (a model), on real programs, in the fix of [AR11](AR11-replaced-secret-signs-a-receipt.md).

**How it showed.** `archive import` took an archive that a replaced master secret had sealed, with no warning. `archive verify` then said "The cluster confirms it".

**Cause.** Any digest on record counted, and an import copies its record from the seal that is in question.

**Fix.** Only a record that no import has made or touched confirms an archive. With a config that knows of a rotation, `archive import` first asks the cluster, and warns if the archive is unconfirmed.

**Test.** `TestTD3_AnImportConfirmsNoArchive`. The warning was checked only by hand.

**Cost.** A genuine archive is unconfirmed too once the cluster has imported it, even if that cluster wrote it, since the record does not keep both facts. Its digest is still in the audit trail, under `archive written`. After a rotation, the import of another cluster's archive gets the warning too.
