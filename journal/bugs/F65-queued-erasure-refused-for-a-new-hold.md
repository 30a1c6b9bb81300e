# F65: An erasure that had queued was refused for a hold on another source

Fixed.

**Found by** the recorded check, in one of eight runs of CI's step with outages, on a busy machine.

**How it showed.** Officers' erasures queued for about 18 s at the guard that counts them. A hold was placed on another source meanwhile. Three erasures then exited 5 with "its cell has yet to learn of a change to the holds on sources", 8 s or more after that hold was acknowledged. Nothing was changed.

**Cause.** The erasure read its own cell before the queue and the map after it, so the cell seemed to lag. A second try would have passed, but the queue had used up the request's patience.

**Fix.** An erasure that finds a newer revision of the holds reads both sites again, for up to 4 s of its own.

**Weighed.** Starting the request's patience anew would outlast the loop around it, and turn a refusal into an unknown outcome.

**Cost.** One more reading of each site, only for an erasure during which the holds on sources change.

**Test.** `TestF65_AnErasureThatQueuesAtTheGuardGoesByAHoldPlacedMeanwhile`. Its first draft used a credential that the guard does not count.

**On real programs,** a tester (a model) queued 80 erasures. Twelve a round were refused before the fix, and none after it. One such refusal remained while a site was paused.
