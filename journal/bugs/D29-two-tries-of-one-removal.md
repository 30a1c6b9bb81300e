# D29: Disks that returned with another try of a removal spoilt its receipt, or brought a cancelled copy back

Fixed. Both sites take the removal that the home has settled.

**Who found it.** A developer who ran the simulation and the history check.

**How it showed.** In the [wider simulation](../wider-simulation.md) (`forward` 10551), a home logged an erasure and lost its log. The client's repeat was done, with a later date.
Then the first disks returned. `erase` exited 0 with a receipt that did not verify, and neither site ever gave a valid one.

Reading found the same at the twin, and worse. A twin decided a redaction and lost its log, so the home cancelled it and removed the backup by another request. When those disks returned,
both sites listed the cancelled copy again, with the files that the later request had removed.

**Cause.** A finished removal keeps no names, so the home took the twin's for the outcome of its own open intent, by the request's ID. And two tombstones were never compared.

**Fix.** The date must match too. A twin whose removal is unfinished takes over the home's, if that may be another, and takes back its own copy.

**Tests.** `TestR15_BothSitesKeepOneTryOfAnErasureThoughDisksReturnWithAnother` and `TestR5_ACopyThatTheHomeCancelledDoesNotReturnBesideALaterOne` fail without it.

**Cost.** A twin that restarts in mid-removal may copy one more tombstone.

**Attacked.** When both sites compared at once, the home adopted the cancelled copy before the twin had taken it back, and it came back even after its successor's erasure. The summary of a copy that is in doubt now counts as undecided,
and so does not outrank the home's abort. The third case of `TestR5_AnInterruptedChangeEndsOneWayWhateverDisksReturn` fails without that.
