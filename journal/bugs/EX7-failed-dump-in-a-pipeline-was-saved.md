# EX7: A job's script saved a dump that had failed in a pipeline

Fixed in 0.9.0. [Z16](Z16-failed-dump-in-a-pipeline-was-saved.md) was the same bug, and had been mended only in the manual.

**Found by** a tester who tried the journal's suspected faults (a model).

**How it showed.** A bash script ran `dump | gzip`, and the dump failed at 80%. The fragment was saved with exit 0, and a policy expired the last whole dump for it.

**Cause.** A shell gives a pipeline the status of its last command.

**Fix.** The agent starts a shell script's interpreter itself, with `-o pipefail`. It first asks that shell whether it has the option. If not, it parses the script, and refuses one that has a pipeline. It refuses a batch file with a pipeline too, which has run only as a unit test.

A tester then showed that the option can [change what a script does](TP1-pipefail-made-a-script-skip-a-database.md), so such a script is refused too.

**Not chosen.** `SHELLOPTS=pipefail` in the environment works only for bash, and makes bash export its other options to every script that it starts. Adding `-e` would catch `dump | gzip; rm lock`, but would skip the last steps of `freeze; dump; rc=$?; thaw; exit $rc`, and leave a database frozen.
So a script's own exit status still decides, and a shell that the script starts (`su -c`, `ssh`) is not reached.

**Tests.** `TestEX7_*` in `internal/operator/agent`.

**Cost.** One more start of the shell for each run. A script for Debian's `/bin/sh` that has a pipeline fails until its first line is changed, and one that cuts a pipeline short with `head` may now fail.
