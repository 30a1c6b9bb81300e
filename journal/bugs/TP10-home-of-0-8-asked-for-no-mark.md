# TP10: A half-upgraded erasure cost the last whole backup its 30 days

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The full-sized backup's home ran 0.9.0, and the shrunk one's 0.8.0. Once the shrunk one had been erased, the policy expired the full-sized one.

**Cause.** Only the shrunk backup's home asked for the mark of [EX2](EX2-protection-ended-with-another-backup.md).

**Fix.** A site also marks its own backups before it agrees to the other's removal, and cancels the removal if it cannot (`markUnasked` in `twin/baseline.go`).

**Cost.** That holds up one batch of the other site's commands for a round trip, and for five seconds at most. A backup whose own home runs 0.8.0 still gets no mark.

**Tests.** `TestTP10_…` in `node/tests/witness`.
