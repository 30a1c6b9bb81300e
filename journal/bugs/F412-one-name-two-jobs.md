# F412: A central job that is also run by hand counts as two

Fixed in 0.9.0, with [EX10](EX10-allow-empty-freed-no-central-job.md). `last-normal --job NAME` exited 2, and printed an ID for each. It never chose wrongly.

**Cause.** A line is a source's backups of the same paths and filters. The agent adds excludes for the machine's secrets to every job, even where its paths cannot hold them, and `backup --job NAME` adds none. Two lines that take turns are two jobs, whatever their names.

| Option | Why it was not taken |
| --- | --- |
| Add those excludes only where they can match | Nearly every central job would begin a new line when its agent is upgraded. |
| Let the name decide | Two jobs that share a name and exclude different things would be chosen between in silence. |

**Fix.** The run by hand joins the agent's line. Runs by hand that 0.8.0 stored remain a line of their own.

**Test.** `TestF412_ACentralJobThatIsAlsoRunByHandIsOneJob`.
