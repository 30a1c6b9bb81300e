# C66: A cut-off `restore --tar > FILE` passed for whole

Fixed. Every 4 KiB of an archive end where tar expects more, and a file that is cut elsewhere is shortened to such a place.

**How it showed.** Found by a tester of the client. On a full disk the restore exited 5, and `tar -t` exited 0 on what it had written for 17 of 40 disk sizes. After SIGKILL it did so 6 times of 80.

**Cause.** The fix of [C57](C57-killed-tar-reads-as-whole.md) took a write to a file to be all or nothing. The kernel stops one at the end of any page, and a full disk has no room for the text that spoils the archive.

**Fix.** `snapshot/tar.go` pads an entry's `comment` record until no page ends between its records and its header, or with the entry. That holds for any output, so it covers `| cat > FILE` on a full disk too. Pages are counted from the start of a file that the archive is added to.
A write can fail at other lengths, as under `ulimit -f`. The restore is alive then, and truncates the file to inside the last records or bytes.

**Tests.** `TestAnArchiveThatEndsWithAPageNeverReadsAsWhole`, `TestAnArchiveThatIsAddedToAFileNeverReadsAsWholeWhereAPageEnds` and `TestAnArchiveThatMeetsAFileSizeLimitNeverReadsAsWhole`.

**Cost.** About one entry in four takes 0.5 to 2 KiB more.

**Limits.** An archive of no bytes reads as an empty one, as the manual says. GNU tar refused each that was cut within its first KiB, from 1 byte on, so those break no promise.

**Not taken.** Writing the first header last. That fails for a file that is opened to append, and for a reader that follows the file.
