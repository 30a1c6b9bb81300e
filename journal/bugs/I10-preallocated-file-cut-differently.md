# I10: A preallocated file lost its hard link, and `diff` called it changed

Fixed.

**Found by** a tester of the client (a model).

**How it showed.** Two names of a file from `fallocate` came back as two files. Two backups of it differed, by `diff`.

**Cause.** `SEEK_HOLE` ends a stretch of such a file where the page cache ends, so each reading was cut differently. Links and `diff` compared the cuts.

**Fix.** Stretches that touch are joined. `diff` compares bytes wherever cuts differ, so it is right for older backups too.

**Cost.** One more search at the end of each stretch. `diff` fetches two chunks for a changed file of the same size whose cuts have moved.

**Tests.** `TestI10_APreallocatedFileKeepsItsHardLinkAndIsEqualToItself`, and the end of `TestAllocatedZerosAreDataAndHolesAreNot`.
