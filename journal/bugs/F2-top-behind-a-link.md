# F2: A rollback wiped a folder above or below a top that was named through a link

Fixed. A bind mount got past the first fix: see [F2a](F2a-three-ways-past-the-rollback-guards.md).

**Found by** a tester of the clients (a model).

**How it showed.** `/home` was a link to `/data/users`. A rollback to `/data/users/ana` or to `/data` was not refused, and deleted files that no backup had.

**Cause.** `checkFit` compared the resolved `DEST`, as text, with the top as it was named.

**Fix.** It now walks up from each and compares the folders themselves. It does so for every named path and followed link too, since with two named paths the link lies under the top.

**Cost.** A `stat` for each named path and each folder above `DEST`, when `DEST` is not the top. On a rescue system, where the saved paths lead elsewhere, only the checks by name apply, as before.

**Test.** `TestF2_ADestinationIsJudgedWhateverLeadsToIt`.
