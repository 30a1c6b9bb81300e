# A31: A source's searches still grew the audit trail without limit

Fixed. They come under the same ration as its restores.

**How it showed.** Found by a tester of [A15](A15-quota-misses-log-and-parallel-backups.md)'s fix. Under a quota of 32 KiB, 600 runs of `find` added 600 entries.

**Cause.** A search is noted under a nonce of its own, by a way that set no ration.

**Fix.** `NoteRepeatable`. The source's other entries, a `read` and a commit's lock, come once for each backup.

**Test.** `TestASourcesRestoresAndRenewalsDoNotGrowTheTrailPastItsQuota` now searches too.

**Cost.** Past the ration, a search that begins in several calls at once may be counted more than once.
