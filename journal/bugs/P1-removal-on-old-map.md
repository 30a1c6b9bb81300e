# P1: A cell that was cut from cell 0 acted on a map of any age

Fixed. Every removal first gets the current map from cell 0, and a hold, a revocation or a quota exits 0 only once every cell has it.

**Who found it.** The review of 0.4.0.

**How it showed.** With cell 1 cut from cell 0 at both sites, a removed policy expired backups, a backup was erased under a listed hold, and a revoked credential erased another. A node that was cut off gave clients a map without a new cell, so `cat` exited 4 and `check` exited 0.

**Cause.** Every node worked from the last map that it had heard of. That both sites agreed was no defence, since a cell and its twin were stale together.

**Fix** (R20).

- `settings.Confirm` asks both sites' cell 0, behind a barrier, and one that has caught up with its twin is enough. The home calls it before each erasure or redaction, and before each 512 expiries, which go ahead only if the policies are still those of the plan. The caller's credential travels with the change and is judged again.
- `settings.Spread` has each catalog cell's leader give the map to every member that it reaches. A revocation or a quota exits 6 without that. A repeated hold takes the unfinished one over, and adds nothing to the trail.
- `remote.Cluster.Current` gets the map from cell 0 for `check`, `audit`, `case`, `policy`, `quota`, a listing that learns of a newer map, and an ID of an unknown cell. A cell 0 that serves alone answers too, and the client then asks the other site as well.

**Tests.** The `TestR20_` tests in `node/tests/changes/stale_map_test.go` and `settings/current_test.go`.

**Cost.** An erasure takes one more round trip between the sites, and up to a second more while one cell 0 is silent. A cell that reaches neither cell 0 removes nothing.
Revocations and quotas exit 6 while any catalog cell of either site is down. The commands above exit 5 with no cell 0 in reach. Four new calls, and `caller` in a change and a redaction.

**What was left.** A node that was away from its leader during a revocation got the map within about a second of its return, and could serve a read in that time: [A5](A5-paused-node-serves-revoked.md) closed that.

**Rejected.** Withholding a policy's locks too until cell 0 confirms it: a cut would then leave new backups unlocked, to spare only the rare lock of a policy that was removed during it.

**Attacked.** With two cells a site, one site was killed and the other restarted alone, and thirteen commands were compared with 0.4.0. That found T11. See also P14, P15 and the stray map of P18.
