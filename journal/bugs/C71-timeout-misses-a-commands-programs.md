# C71: `timeout` did not stop a command's programs

Fixed. A command after `--` always runs in the caller's process group.

**How it showed.** Found by a tester who attacked C67's fix. From cron, `flock -n lock timeout 2 lockvault backup ... -- sh -c './hung | gzip'` left the dump running with the lock, so each later job failed. No release had this bug.

**Cause.** With no terminal, or under `nohup`, that fix gave the command a session of its own, which signals to the job's group do not reach.

**Fix.** The session is gone. Passing signals on would not do, since SIGKILL cannot be passed on. [C70](C70-trapped-hang-up-cuts-dump.md)'s rule keeps a cut-off stream from being committed.

**Test.** `TestASignalToABackupsGroupReachesItsCommandsPrograms`.

**Cost.** A hang-up reaches the command too ([C48](C48-hang-up-cuts-dump.md)).
