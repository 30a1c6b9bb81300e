# MA8: The packaged agent had no home

Fixed in 0.9.0.

**Found by** two testers (models), from systemd's manual and from public reports of other backup tools.

**How it showed.** A dump that worked by hand found no login as a job, and a folder that `~/private` excluded was saved.

**Cause.** systemd sets `HOME` only for a unit with `User=`.

**Fix.** The agent's and the timer's units have `User=root`. Under any other service manager, [the agent's start](../one-way-to-start.md) sets `HOME` from its account.

**Tests.** `TestMA8_*` in `packaging` and `e2e/fleet`.

**Cost.** A job with such a pattern now leaves out more, so its next backup counts as an edit of the job.
