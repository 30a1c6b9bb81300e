# F400: `site replace --accept-loss` in a cut left no `accept-loss` in the audit trail

Fixed.

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** Behind a cut, east took a hold, a revocation and a parked backup, and lost its leader. Its replacement was refused. With `--accept-loss` it went through, and the trail had only `reshape`.

**Cause.** The flag overrides the client's checks too, but the survivor wrote the event only for a loss that it had found itself.

**Fix.** Every change that is made with the flag has the event.

**Cost.** The trail has the event even if nothing was lost. It cannot name what only the client saw.

**Test.** `TestF400_AcceptLossIsAuditedThoughTheSurvivorKnowsOfNoLoss`.
