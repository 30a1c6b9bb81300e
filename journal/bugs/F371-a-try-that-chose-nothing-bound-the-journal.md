# F371: A recovery that chose nothing bound its plan to the wrong cluster

Fixed. It came with the fix of F350, and is in no release.

**Found by** a tester of that fix (a model).

**How it showed.** `recover` with another cluster's config found no backup, and exited 4. With the right config it then exited 1, and said that an unfinished recovery had taken its backups from another cluster.

**Cause.** The journal names its cluster before any backup is chosen.

**Fix.** `Journal.Bind` refuses only if the journal names a backup. Otherwise it drops the other cluster's mark.

**Cost.** None.

**Test.** `TestF371_OnlyAChosenBackupBindsAJournalToItsCluster`.
