# S32: A backup with no recorded charge counted as its logical size, so the next passed the quota

Fixed. Such a backup is bounded by the sizes of its packs, and measured if the verdict depends on it.

**Who found it.** A tester of the data path.

**How it showed.** 30,000 files of 8 bytes took 3 MiB. After a quota of 4 MiB was set, or the backup was redacted, a second such backup exited 0.

**Cause.** Backups that were made without a quota, or by redaction, have no charge on record. Their logical size stood in as an upper bound, but it leaves out the tree and each chunk's overhead.

**Fix.** `boundUnrecorded` in `quota/usage.go` adds up the packs that each of them adds to the one before.

**Test.** `TestBackupsWithNoChargeCountMoreThanTheirFiles` fails without the fix.

**Cost.** Each node reads the lists of chunks of those backups once, at the source's first commit through it. Reading their tables in other cells too caused [S35](S35-quota-needed-every-cell.md).
