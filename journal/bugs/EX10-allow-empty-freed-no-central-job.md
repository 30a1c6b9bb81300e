# EX10: The manual's `--allow-empty` did not free a central job

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** A folder of a central job was emptied on purpose, so the job was refused. One backup by hand with `--allow-empty` exited 0, and the job was refused as before, for good.

**Cause.** The agent and the packaged timer also exclude the machine's secrets. So the run by hand was another line, and a loss is accepted for one line only.

**Fix.** A backup whose filters differ from a line's only by those patterns joins that line, if it has the same job's name (`compare/by_hand.go`). One without a name does if it has `--allow-empty` and no line of its own.
To leave the patterns out of the tags would have begun a new line for every central job, since stored records have them.

**Cost.** A named backup by hand or from cron reads one more record. If such a run has saved `/etc/lockvault`, the agent's next backup may replace it: give it a name of its own.

**Tests.** The `TestEX10_` tests in `node/tests/witness`.
