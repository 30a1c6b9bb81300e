# C22: Hard links came back as separate files

Fixed. Names with the same bytes stay one file, and a name that was written in between is torn.

**Who found it.** The review of 0.4.0.

**How it showed.** A third link, made during the backup, parted the other two with no note.

**Cause.** A restore knows a file's names by their change time too, since an inode may be changed or reused between two readings.

**Fix.** A later name with the first one's size, time and content is saved with its change time. If they differ by a change during the backup, it is marked as torn: exit 7. No format changes.

**Test.** `TestHardLinksStayOneFileOrAreNamed`, and the script `hard-link-split-by-change`.

**Cost.** About 50 bytes of memory for each file with several names.

**Attacked.** See [C32](C32-links-with-other-bytes.md).
