# F347: `recover` took a quick backup, and said nothing of the full one

The silence is fixed. A recovery still restores one backup, so the excluded files need a restore of their own.

**Found by** a tester of the clients (a model), who saw it once. A developer (a model) reproduced it.

**How it showed.** A folder had a full job and a quick one that excluded `scans`. `recover` restored the quick backup, which was the newest, and exited 0 with no note. Also, a repeated recovery lost the first try's note on other paths.

**Cause.** Both jobs are one series, and only other series were named. Notes were made only when a backup was chosen.

**Fix.** A recovery and a rehearsal name the last backup of 65 days that leaves out less, on each try. The newest backup is still the one that is restored, as the manual says.

**Cost.** A repeat lists each source's recent backups again. After a pattern is added to a job, the note shows for 65 days.

**Weighed.** A refusal would leave such a source with no plan that passes, since a step cannot ask for one job, and two steps cannot share a folder. The full backup alone would lack the newest files.

**Test.** `TestF347_ARecoveryOfAQuickBackupNamesTheFullOne`.

Since 0.8.0 the note is only for a quick job that cannot yet be told from an added exclude. Otherwise `recover` exits 2: see [Z6](Z6-recover-took-the-quick-backup.md).
