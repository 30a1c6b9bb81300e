# C51: An incremental backup parted two hard links

Fixed. A name whose stamps are older than another of its file's is read again, and the two stay one file.

**How it showed.** Found by a tester of the clients. A file with two names was written during a backup. They came back as two files with different bytes, and the backup had exited 0.

**Cause.** A folder's names are listed together. So `z` was listed before the write and inherited, and `m/a`, which comes first in the tree, after it. The fix of [C22](C22-hard-links-split.md) looked only at the later name's change time. After a change of attributes, that name got the new change time with the old attributes, and would have kept them for good.

**Fix.** Such a name is read again. If the two still differ, the later is torn when either has changed during the backup.

**Test.** `TestALinkThatWasListedBeforeAChangeIsReadAgain`.

**Cost.** About 40 bytes of memory for each linked file that has changed in the last day.
