# CH4: A choice narrowed by job or name, and then went by the line alone

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), with `last-normal-gives-another-jobs-backup`, `last-normal-gives-a-job-that-excludes-the-files`, `last-normal-misses-a-named-jobs-earlier-dumps` and `find-with-a-jobs-path-misses-its-backup`.

**How it showed.** `last-normal --job orders` restored the backup of `wiki`, which had the same path, and exited 0. Two steps with different `saved` restored one backup. `find --job PATH` printed nothing for a dated folder.

**Cause.** The filter found the newest backup, and everything after that looked only at its line. A line held several names, dates and once-only names, and the search for a donor took any line that overlapped.

**Fix.** [One function](../choosing-a-backup.md) chooses, and tests each candidate against the filter. Two names make two lines.
A donor has no other name, shares files with the job, and has stopped if its paths differ. A job's name also leads back through lines that do not overlap.

**Cost.** A renamed job is a new one, so the old name counts as a rival for 65 days, and the report expects it until it is retired.
`last-normal` exits 4 where only another job has a normal backup.

**Tests.** `testdata/choices.txt` and `TestCH4_ADrawnChoicePassesItsFilters` in `internal/client/choose`. The latter found one more: unnamed backups passed for an edit of a named job, which then was no rival.
