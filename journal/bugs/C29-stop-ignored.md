# C29: SIGTERM and Close did not end what was waiting

Fixed. One signal ends a command whose output is not read, but on Windows, and `Client.Close` ends running calls.

**Who found it.** The review of 0.4.0.

**How it showed.** `cat` and `ls` still ran a minute after SIGTERM. A backup of a silent stream outlived `Close`, and other calls went on trying for seconds.

**Cause.** A waiting write sees no context. `Close` only closed connections, which looks like any outage.

**Fix.** After the first signal, the process sends itself the second once standard output has had no room for 3 s. An exit code was not used, since it would say what became of a commit. `Close` cancels backups, and each route gives up at its next failure.

**Tests.** `TestOneSignalEndsACommandWhoseOutputIsNotRead`, `TestCloseEndsABackupWhoseStreamIsSilent`, and the script `term-ignored-while-output-stalls`.

**Cost.** None.

**Attacked.** By reading. It held.
