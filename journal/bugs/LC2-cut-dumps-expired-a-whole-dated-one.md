# LC2: Cut-off dumps expired the only whole one, if that was dated or imported

Fixed in 0.9.0. Released in 0.8.0.

**Found by** [the model of the last copy](../last-copy-model.md), and repeated on the unchanged programs.

**How it showed.** The cluster's own dumps were cut off from the first, and yesterday's whole one was then brought in. It stayed only until the first cut one was erased or redacted, and not at all if the policy had thinned those before.

**Cause.** The own dumps came first, so they were never weighed against it. It was kept by accident, because a line's first backup counts as suspect once another is listed before it.

**Fix.** The planner weighs a backup against a dated or imported one that is listed before it (`withFlawsBySize`).

**Cost.** The whole one stays for 30 days from its date. That rests on the cut ones: if all are erased and a full-sized backup follows, it may go sooner.

**Tests.** `TestLC2_…` in `formats/policy` and `node/tests/lastcopy`.
