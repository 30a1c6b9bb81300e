# D25: `audit verify` took old disks for tampering

Fixed. A difference between copies is damage only once both cells have compared themselves with their twins.

**Who found it.** It turned up while the first fixes were made; who saw it was not recorded.

**How it showed.** East was on old disks and cut off. Its trail was shorter than west's copy of it, and `audit verify` exited 1.

**Cause.** A page of the trail did not say that its cell might be behind.

**Fix.** It says so, and a difference then exits 5. A broken link within one page still exits 1. `client/audit.go` also mends these:

| Sibling | Now |
| --- | --- |
| `--since` against a site on old disks, or against a copy that lacks only what the earlier check counted as uncopied | Exit 5. |
| A site that fails between two pages, so that the rest comes from the shorter copy | Exit 5. |
| A site that goes back and catches up between two reads | A difference counts only if a second pass finds one too. |
| `audit list` gave the old site's short trail, though the client reached the other's copy | It lists that copy, or exits 5 under `--site`. |

**Tests.** `TestR16_OldDisksAreNotTakenForARewriteOfTheTrail` and `TestACopyOfTheTrailThatLagsIsNotTakenForARewrite` in `olddisks` fail without the fix.

**Cost.** One field in a reply. A broken trail is read twice. A rewrite at a site that has restarted without its twin exits 5, and 1 once the sites are in touch.
