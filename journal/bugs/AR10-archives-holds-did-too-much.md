# AR10: An archive's hold made a retained case overdue, and fed the next archive

Fixed, but for `--all` under a policy.

**Found by** two testers, of the operator's tools and of the manual (models).

**How it showed.** Once a locked backup was on tape, its case went from retained to overdue. Archives that overlapped each took an overwritten object and an expired segment over from the last, so those never left.

**Cause.** A case counted any hold before it looked at the lock. A writing took all that was listed.

**Fix.** While a backup is locked, an archive's hold does not count for a case. A writing leaves out, and names, a backup whose keep and lock had ended when it began, and which only other archives hold. An overwritten object gets such a keep as it is hidden.

A listing does not say what a policy would have expired, so overlapping archives with `--all` still hand those on.

**Cost.** None.

**Test.** The tests `TestAR10_*`.
