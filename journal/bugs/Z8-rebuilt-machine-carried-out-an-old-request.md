# Z8: A rebuilt machine carried out an old `job run`

Fixed from format level 4.

**Found by** a tester who read public reports of other backup tools (a model).

**How it showed.** A month after a `job run`, the machine was rebuilt. Its new agent ran at once, before the restore, and the blank machine became `latest`.

**Cause.** The request was stored for good, without a date. Only the agent's state file knew that it had been carried out.

**Fix.** A request expires after 12 hours, and passes over later enrolments and agents that have lost their state. [Requests for a run](../requests-for-a-run.md) has the design.

**What is left.** A rebuilt machine still runs its jobs in their window, so the manual says to restore before enabling the agent. Until `upgrade finish`, requests behave as in 0.7.0.

**Tests.** `TestZ8_*` in `internal/node/tests/centraljobs`, `internal/operator/agent` and `e2e/fleet`.
