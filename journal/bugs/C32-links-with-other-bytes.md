# C32: A name came back with another file's bytes

Fixed. Names that have no change time are linked only if their modification times and contents are equal.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** By reading, then in a test: two entries with one inode number and size, and different bytes, were restored as one file.

**Cause.** Links are known by inode, size and change time. The fix of [C2](C2-long-write-stays-stale.md) gives many more files a stand-in for that time. So a file that was rewritten between two of its names, a reused inode, or two branches of a union could not be told apart.

**Fix.** `LinkKey` then takes in a hash of the time and the chunks' keys. That holds for older backups too.

**Test.** `TestNamesWithoutAChangeTimeAreJoinedOnlyIfTheirBytesAreEqual`.

**Cost.** None.

**Attacked.** Files of over 1,024 chunks were still joined: see [C44](C44-long-links-with-other-bytes.md).
