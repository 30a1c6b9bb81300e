# E8: Many other backups in between hid an attack, or the last normal backup

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** With 70 names saved once between two backups of some files, the report named no last normal backup. With 1,030 the attack was not marked.

**Cause.** The report followed 64 series of a source, and the catalog searched 1,024 backups.

**Fix.** Neither has a bound. At level 3 the catalog has an index by series, and searches only the backups from before that.

**Cost.** One row for each backup that has a series. The report holds about 80 bytes for each series, so 80 MB for a million WAL segments.

**Tests.** `TestR17_ASeriesIsFoundHoweverManyBackupsLieBetween` and `TestManyOtherSeriesDoNotHideTheLastNormalBackup`.
