# V1: A backup was acknowledged with its key at one site only

Fixed. Wherever chunks are asked about again, the holders of the key are too.

**Found by** the simulation, as N77c. A tester of parking (a model) showed it on real processes.

**How it showed.** A commit waited for a frozen site. Meanwhile three nodes with shards of its key lost their disks. The backup exited 0, and that site alone could not restore it.

**Cause.** Word that is over two seconds old was asked for again, but only of the chunks. A parked backup's key went to the twin before the long copy of its packs, and was never asked about. A redaction asked nothing again before it destroyed the original's key.

**Fix.** `keys.Confirm` fetches the shards at both sites and opens the key with them. An acknowledgement, a repeat of `--once` and a parked backup's commit use it. The twin asks about a redacted copy's key and chunks just before it decides, and otherwise cancels, so the redaction makes a new copy.

**Options.** Having the twin reveal each key needs no new code, but costs a call and a barrier for each backup, just when commits are slow. It also cannot ask about a backup that the twin has not filed. It stays only for a key that a repair has given a new secret. Asking at the redaction's home was dropped, since the request can then lie for any time in the socket of a frozen twin.

**Cost.** A commit that takes under two seconds asks nothing more. Slower ones share one call to each holder, in their own pair of cells only, so the cost does not grow with the cluster. Each redaction crosses the link once more. A commit that outlasts three holders of its key exits 6 unless a repair comes in time. No format changed.

**Tests.** The three seeds of the simulation that showed it passed three runs each, though a seed does not replay exactly. `TestV1_*` in `internal/node/tests/lostkeys`. The redaction's test first passed without the fix: it held the request up for three seconds, and the leader cancelled it as abandoned. It now loses the shards with no delay.
