# T6: The dashboard misstated holds, counts and "Latest"

Fixed. A hold shows its scope and date, a failed listing shows no count or state, and "Latest" is the same in every table.

**Who found it.** The review of 0.4.0.

**How it showed.** A hold on a pattern looked like ten single ones. With all nodes paused a source was "ok, 0 backups". Under "Damaged backups", "Latest" was the damaged backup.

**Cause.** The template dropped two fields of a hold, and drew the heading whatever had failed. A finding's row replaced the source's own.

**Fix.** In the templates and in `summaries`. The source's page marks its damaged backups, and the report's JSON and CSV still name the newest of them.

**Test.** `TestThePagesSayWhatTheCommandsWould`, in Chromium. Beside it are tests of the end of a login, summer time, days of space history and lists of over 200,000 backups, which found nothing.

**Cost.** None.

**Attacked.** A hold on a pattern, and a source's page with all nodes paused, were right in Chromium on real nodes.
