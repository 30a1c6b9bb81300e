# D17: A home that was alone said "no backup was made" of one that was committed

Fixed. A cell that is alone answers no commit and no abort, so the client exits 6.

**Who found it.** The review of 0.4.0.

**How it showed.** The twin decided a commit, and the home came back on old disks with the link down. The client exited 5, and the locked backup was then listed at both sites.

**Cause.** Such a cell served every call but those marked as needing the twin, and `Commit` and `Abort` were not marked.

**Fix.** It serves only the calls listed in `node/alone.go`.

**Test.** `TestR16_AHomeThatServesAloneDeniesNoCommit` in `node`, for a stream and a small backup.

**Cost.** None beyond that exit 6.

**Attacked.** Commits were [stopped at each crossing](D1-decision-by-number.md), with each mix of disks. None that was denied was ever listed.
