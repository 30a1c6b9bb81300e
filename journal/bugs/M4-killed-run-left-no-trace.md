# M4: A killed run left no trace, and a failure went with the agent's state

Fixed.

**Found by** a tester who read public reports of other backup tools (a model).

**How it showed.** An agent was killed in each run of a dump, which began again at each start and showed as "not run yet". An agent that started without its state turned a failed night clean.

**Cause.** The agent stored nothing before a run, and the nodes took each report as the whole truth.

**Fix.** The agent stores that a run has begun. At its next start, that run is a failure with the cause `killed`, and no restart shortens the gap before the retry. A clean stop is no failure.
The nodes keep each job's last outcome until a later run ends, and hand it back to an agent that has forgotten it.

**A wrong guess.** We first meant that agent to retry the failure at once. But a machine that has died has often failed last, and its rebuilt self would be backed up blank, as in [Z8](Z8-rebuilt-machine-carried-out-an-old-request.md). So what the nodes hand back can only put a run off.

**Tests.** `TestM4_*` in `internal/operator/agent`, `internal/node/jobs` and `e2e/fleet`.
