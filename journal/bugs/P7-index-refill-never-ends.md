# P7: The index's refill fed itself for ever

Fixed. A rebuild sends again the rows that a slow or briefly absent owner missed, and no longer starts anew for them.

**Who found it.** The review of 0.4.0.

**How it showed.** With the index lost at both sites and owners that serve 1,000 rows a second, every pack's table was read over 200 times in 25 minutes, and the cluster was never healthy.

**Cause.** A call that took 5 s counted as lost. Its rows were noted as a gap that only the packs' tables could fill, which rebuilt the whole site in the same way.

**Fix.** `index/insist.go` repeats such rows, a quarter as many at a time, and waits up to a minute for an owner that is down. Only past that is a gap noted.

**Test.** `TestARefillEndsThoughItsOwnersAreSlowerThanItsSenders`.

**Cost.** A rebuild goes at the pace of its slowest owner.

**Attacked.** By reading only: each round that gets rows through resets the tries, and only an owner that is down for a minute, or misses twelve in a row, leaves a gap. It held.
