# Choosing a backup in one place

**The problem.** In 0.8.0, twelve files of `client/` each decided a part of which backup `latest`, `last-normal`, `--job` or a plan's step meant, and none checked the result.
Testers got another job's backup with exit 0 in six ways: [CH2](bugs/CH2-job-flag-skipped-the-rollbacks-guard.md), [CH4](bugs/CH4-choice-went-by-the-line-alone.md) and [CH5](bugs/CH5-only-full-backup-was-no-rival.md).
`--job` was read by three different functions, and the rules for it could be tested only against a cluster.

**The design.** `internal/client/choose` has `Backup(listings, request, reader)`, which gives one backup, or a reason and the candidates. `All` serves `find`. Both go through one test of a backup against the filter.
The report and archives group backups by the same package's lines. The client only lists, and looks at the destination's disk.

| Option | Verdict |
| --- | --- |
| Check the result last, and refuse if it does not fit | Not built. It is safe, but gives exit 4 where the job has a normal backup. |
| Read every backup's details first, and pass only data | Not built. A source of WAL has 100,000 sealed names, of which a choice needs one. |
| Return "I need these details", and call again | Not built. A search by path would repeat the whole choice for each backup that it passes. |
| **A `Reader` for what is sealed** | Chosen. The package still has no I/O, and the tests' reader is 20 lines. |
| A small type of its own for a backup | Not built. The public `Line` and `JobsError` hold listings, so each would need a twin. `Listing` moved instead, and `client` has an alias. |

**A wrong guess.** Splitting lines by name seemed enough to keep two names apart. The drawn test passed 16,534 seeds, and then found a named job that had been "replaced" by unnamed backups of one of its paths.
It now draws 20,000 histories and requests in about two seconds.

**What still guesses.** Without names, an edit of a job cannot be told from a new one. The rules for that are in `rivals.go` and `donorOf`, and they refuse in doubt.
