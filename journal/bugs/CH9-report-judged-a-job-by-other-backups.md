# CH9: The report judged a job by backups that did not save it

Fixed in 0.9.0, but for the name of an unnamed dump.

**Found by** two testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one file was saved by hand, a stopped job was never missed. | Any later line with overlapping paths passed for an edit of the job. | A single unnamed backup passes for one only until the job has been silent for three of its last gaps. A real edit has repeated by then. |
| A job whose only backup was lost at both sites counted as saved. | Only missing files kept a backup from being whole. | A damaged backup is not whole, saves no part of a job with `every`, and makes up for no miss. The cause is `damaged`. |
| An unchanged machine was said to have grown. | Its newest backup was compared with the last one of any job. | Each line is compared with itself, or with its named job before an edit, and the differences are added up. |

**Not chosen.** Ending a line only once its successor has repeated is simpler, but calls each edited job missed on its first morning. Leaving damaged backups out altogether would call the job `missed`, with a cause from its agent, which had seen nothing wrong.

**Still open.** The report cannot say that the stopped dump is `billing.sql`, unless it was saved with `--job`. A stream's name is sealed with the backup's key, so that an auditor cannot read it and an erasure destroys it. It may be a patient's name. Copying it into the job's label would undo both, and would start a new series for every such dump. A label made from the series would say no more than the backup's ID does. So the row now has the size too, and the text says who can look the ID up, and how.

**Tests.** `TestCH9_*` in `internal/operator/report` and `internal/node/tests/away`, the rows for CH9 in `TestEachJobIsJudgedByWhatWasSavedInTheWindow`, and `TestKnownBug_CH9TheReportCannotNameAnUnnamedDump`.

**Cost.** An unnamed job that is edited just after an extra run by hand may be called missed until it has run twice. Its edit shows no growth. The report keeps one more listing for each line.
