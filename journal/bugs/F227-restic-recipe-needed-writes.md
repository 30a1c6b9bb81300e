# F227: restic's recipe could not restore while a site was away

Fixed in the manual.

**Found by** a tester of the clients (a model).

**How it showed.** With west dead, `restic restore` had restored nothing after 400 s. Under a hold on its bucket, `restic forget` left a lock that stopped all later backups.

**Cause.** restic writes a lock file before it reads, and deletes it afterwards. Writes need both sites, and a held object in a bucket without versioning cannot be deleted.

**Fix.** The recipe restores with `--no-lock`. It has a step for a held bucket, which enables versioning and removes stale locks. Versioning from the start would have kept a prune from ever freeing space.

**Cost.** Nothing keeps a prune from running during a restore. After a hold, the step is the operator's to run, and so is deleting old versions.

**Test.** `TestF227_ResticsRecipeWorksUnderAHoldAndWithASiteAway`.
