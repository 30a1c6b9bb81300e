# C28: diff called equal bytes modified

Fixed. Where holes lie differently, `diff` compares the bytes.

**Who found it.** The review of 0.4.0.

**How it showed.** After `fallocate --dig-holes`, `diff` listed a file as `modified`.

**Cause.** Files were compared by their chunks alone.

**Fix.** If either of two files of one size has a hole, `snapshot/compare.go` reads the chunks that differ, up to the first byte that does.

**Test.** `TestDiffTakesAHoleForZeros`, and the script `diff-calls-holes-modified`.

**Cost.** `diff` reads some data of sparse files, one chunk at a time.

**Attacked.** By the seeded runs, and by two sparse files of 3 EiB. It held.
