# A5: A node that was paused served a revoked credential as it woke

Fixed. A node relies on its map for one second after most of its voters have shown it theirs, and a revocation waits that long for a node that it cannot reach.

**Who found it.** The review of 0.4.0.

## How it showed

Two nodes stood still during a revocation. Clients that began after it was acknowledged got listings from them as they went on.

## Cause

A node judged each call by its own map, which it took up in the background. Passing a barrier did not help: outside cell 0 the map is not in the log.

## Fix

`Settings.Fresh` is a lease on the map. Each client's call but those for the map and the status is judged again under it. Spreading a change informs most of each cell's voters, and outwaits the lease of any member that it missed.
The lease needs no leader and no cell 0, so reads depend on nothing new. It runs on the monotonic clock, like a restore's.

## Test

`TestANodeThatMissedARevocationServesNothingAsItReturns` in `node`. It fails without the second judgement.

## Cost

Once a second, a node's calls wait for one round trip within its cell. While a node is down, a revocation, a quota or a hold on a source takes a second more.

## What was rejected

- Asking the leader: a node that wakes may believe that it leads, or be elected with its old map.
- Having a node notice that it was paused: one that was cut off has the same old map.

**Attacked.** A whole cell that holds only packs went on serving a revoked credential: [A19](A19-cell-of-packs-serves-revoked.md). By reading, the lease also left out the time for which a machine was suspended, and had no margin for a slewed clock.
It now ends by the date too, and a revocation waits a quarter longer. So do those of recovery credentials. No test can suspend a machine.
