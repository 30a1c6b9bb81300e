# C57: A killed `restore --tar` left an archive that tar took for whole

Fixed. Every write ends where tar expects more.

**How it showed.** Found by a tester of the client. After SIGKILL or SIGHUP, `restore --tar | tar -x` exited 0 with files missing, five times of six.

**Cause.** The output mostly rested between two entries. Only a process that lived through its failure spoilt the archive's end.

**Fix.** `snapshot/tar.go` ends each write inside a file's bytes or an entry's pax records, and gives an entry without content a `comment` record. A write to a pipe that crosses from one entry to the next has at most 4 KiB, which Linux takes whole or not at all.

**Test.** `TestAnArchiveOfAKilledRestoreNeverReadsAsWhole`.

**Cost.** Small files go to a pipe in writes of 4 KiB. An entry without content takes 1 KiB more if it had no records.

**Not covered.** An archive of no bytes, and one whose end a link has lost. On macOS a pipe takes only 512 bytes whole.
