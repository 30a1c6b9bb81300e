# Z8: A rebuilt machine carried out an old `job run`

Fixed from format level 4.

**Found by** a tester who read public reports of other backup tools (a model).

**How it showed.** A month after a `job run`, the machine was rebuilt. Its new agent ran at once, before the restore, and the blank machine became `latest`.

**Cause.** The request was stored for good, without a date. Only the agent's state file knew that it had been carried out.

**Fix.** A request expires after 12 hours, and passes over later enrolments and agents that have lost their state. [Requests for a run](../requests-for-a-run.md) has the design.

**What is left.** A rebuilt machine still runs its jobs in their window, so the manual says to restore before enabling the agent. Until `upgrade finish`, requests behave as in 0.7.0.

**The limit, and why it has no fix.** Both sites have a request, and then the link is cut. In one history, a machine's first agent calls east and carries the request out. The machine is rebuilt with the same credential, and its new agent reaches only west.
In another, no agent ever called east, and the first one reaches only west. West gets the same messages in both, and the agent has the same empty disk, so they act alike.
They must either repeat the request in the first history, or drop it in the second, where it has not run and `job run` has promised that it will. We keep that promise, since a site may be away for good.
An agent of 0.7.0 that has ended no run sends the same call before and after a loss of state. So the same holds for it if its one call without jobs went to east.

**Tests.** `TestZ8_*` in `internal/node/tests/centraljobs`, `internal/operator/agent` and `e2e/fleet`.
