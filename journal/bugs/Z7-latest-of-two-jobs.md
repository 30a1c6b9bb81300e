# Z7: `latest` took one of two jobs in silence

Fixed in 0.8.0. It needs only a new client.

**Found by** a tester (a model), with a script.

**How it showed.** A server saved its files and then a dump. `restore latest` gave the dump, and `hold latest` held only the dump, both with exit 0 and no word of the files. With `--path`, a saved file was "no such path".

**Cause.** `latest` was one call for the source's newest backup, and nothing looked at the others.

**Fix.** A command that reads says which job it took, and names the others. If a path is missing, it looks for that in the other jobs' newest backups. A command that holds, locks or erases [exits 2](../choosing-between-jobs.md).

**Cost.** One listing of the source's last 65 days for each `latest`, and a read of each job's manifest if there are several. A read goes ahead after ten seconds without them, and says so.

**Test.** `TestZ7_LatestOfTwoJobsNamesBoth`.
