# P3: Nodes died once their log's reader had gone

Fixed. A node outlives SIGPIPE and SIGHUP, and systemd restarts one that does not.

**Who found it.** The review of 0.4.0.

**How it showed.** The reader of a site's logs ended, and nothing seemed wrong. After the leader's death three more nodes died, each as it logged an election.

**Cause.** Go ends a program that writes to a closed standard error. systemd takes death by SIGPIPE or SIGHUP for a clean stop, and does not restart.

**Fix.** `node` catches both signals, as `backup` does. The unit has `RestartForceExitStatus=SIGPIPE SIGHUP` for the moment before that.

**Test.** `TestANodeOutlivesTheReaderOfItsLog` (`e2e/operate`), which fails without the fix. The unit's line was not run under systemd.

**Cost.** A node that was started from a terminal runs on when the terminal closes.

**Attacked.** Its script passed three times. By reading, a node writes nothing to standard output, and the signals are caught before its first line. It held.
