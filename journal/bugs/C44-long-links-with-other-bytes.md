# C44: A long file came back with another's bytes

Fixed. Long files without a change time are linked only if their chunks are equal.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** Two files of over 1,024 chunks had one inode number, size and modification time, as on two branches of a union, and other bytes. The restore and `--tar` gave both names the first one's, with exit 0.

**Cause.** The fix of [C32](C32-links-with-other-bytes.md) compared only the extents that an entry holds itself. For the same reason a backup gave the second of two such files the first one's change time.

**Fix.** `Entry.ExactLinkKey` reads the lists of extents, for a restore, a dry run and an archive. A backup joins long files with different change times only if the time moved while it ran.

**Tests.** `TestLongFilesWithoutAChangeTimeAreJoinedOnlyIfTheirBytesAreEqual` and `TestLongFilesAreJoinedOnlyIfTheirChangeTimeMovedDuringTheBackup`.

**Cost.** Those lists are read once more for each name. If a long file gets a further link during a backup, on a server whose clock is behind, its names may come back as separate files.

**Limit.** A long file with a change time that is rewritten between two of its names, and has its size and modification time put back, is restored as the first name found it. The next backup reads it again.
