# A28: One restore's uncopied entry had another recorded twice

Fixed. A restore is told only of its own entry's copy.

**Who found it.** A developer, by reading the code that copies the trail.

**How it showed.** Suspected on reading [X4](X4-trail-of-cut-off-site.md)'s fix, and then shown by the test. A restore whose entry was at both sites heard that it was not, so its client had the other site record it again.

**Cause.** A node kept one time, at which any answer last went without its copy, and told that to every restore that was opening then.

**Fix.** The opening returns whether its own copy succeeded.

**Test.** `TestOnlyARestoreWhoseOwnEntryWasNotCopiedIsToldSo` in `access`.

**Cost.** None.
