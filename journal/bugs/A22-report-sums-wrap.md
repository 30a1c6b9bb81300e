# A22: A few sparse backups made the report's sums wrap

Fixed. A sum of sizes stops at 8 EiB.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** Four backups of a sparse file of 2^62 bytes, which any machine can make, brought the report's totals back to those of the others, or to 0.

**Cause and fix.** The sizes were added in 64 bits, and now stop at the largest number that every reader takes.

**Test.** `TestSumsOfHugeSparseBackupsDoNotWrap`, which fails without the fix. The fix costs nothing.
