# F322: Two full backups in a row took the quick job's habit, and missed an attack

Fixed in 0.8.0. 0.7.0 has it if the full job starts to exclude much.

**Found by** a tester of the fixes (a model), with a script.

**How it showed.** A quick job replaced 30% of its 50 files each day, which was 1.4% of the source. After two full backups in a row, 60% of the source was encrypted. No backup was marked, `last-normal` gave the encrypted files, and a policy expired the last good backup.

**Cause.** A full backup after a quick one keeps two habits: one against the quick backup, and its own. A full backup that came next kept only the first.

**The fix in 0.7.0.** A backup with its predecessor's filters carries both on, and either can raise the alarm.

**Two bugs of the fix.** A tester of the fixes (a model) showed both. The habit was lost again if the full job gained an exclude, so it now also goes to a backup with further filters that is not a tenth smaller.
And one missed quick backup raised a false alarm, since the full job's habit leaves out the changes that the quick one sees first. A full backup now notes those as a share of its own size, for the next to go by. That share was at first a guess, which was [wrong in three ways](F331-share-between-full-backups-was-a-guess.md).

**What that left open.** A full job that starts to exclude a tenth or more goes by the quick job's habit, until that has faded. It looks like a quick job, whose own churn would raise false alarms under the full one's habit.
So an attack in that time can go unmarked, and `last-normal` then gives the encrypted files. A policy also expired the last good backup, which was a loss. It now [keeps that for 30 days](F330-new-exclude-let-the-last-good-backup-expire.md), but nothing tells anyone to look.

**Weighed.** Keeping only the full job's habit would raise a false alarm after each weekend, when the quick job runs again.

**Cost.** A few more bytes in those records. A job whose exclude is dropped for good starts with the habit of a new series. So if it replaces most of its files each night, it raises two alarms.

**The fix in 0.8.0.** A job is [compared only with itself](../lines.md). After an edit, its first backup takes over the usual change of the job that is about its size, which is its former self.

**Tests.** Those that begin `TestF322_`.
