# C41: A stopped restore lost what programs had written

Fixed in 0.6.0: a stopped restore no longer takes back what is in place. See [A stopped restore only rolls forward](../restore-rolls-forward.md). The rest of this page describes the partial fix of 0.5.0, whose code is gone.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** A restore placed a file or a folder, a program wrote to it, and Ctrl-C, an outage or a full disk had the restore take it back. The resume, or the removal of the hidden folder, then dropped the writes in silence. Release 0.4.0 took nothing back under `--overwrite`.
Also, if taking back failed, the hidden folder could be removed with the user's old file in it.

**Cause.** The undoing that came with [L7](L7-bytes-after-erasure.md) took each entry for the restore's own.

**Fix.** `restore/undo.go`. Before an entry is placed, the names, sizes, times, modes and owners in it are hashed. It is looked at again before it is taken back, and once more afterwards. One that differs, or that has a file open for writing, stays: under its name, or beside it if what it replaced comes back.
If the backup is gone, it goes all the same, and is named. Any failure to put an old entry back keeps the hidden folder.

**Tests.** Those of `restore/undo_test.go`.

**Cost.** One more `stat` of each restored entry, and 8 bytes for each that is renamed. A folder stays whole for one changed file, and a later erasure does not reach it.

**Later writes.** A program may hold a folder that is taken back, as its working folder, and no call shows that. Its writes landed in the hidden folder, and the resume dropped them.
Now the files move into new folders and the old ones are removed (`restore/rehouse.go`), so such a write fails. One that comes first makes the removal fail, and the folder returns to `DEST` with it. The new folders have the metadata of the old ([C69](C69-rehoused-folders-lost-metadata.md)).
That costs a rename for each file. On a share or FUSE, where no lease tells of a writer, Linux's lists of open files are read once (`restore/writers_linux.go`).

**Still open.** A writer on another machine, outside Linux, or that those lists do not show. A descriptor cannot be revoked, and its write lands in the staged file: `TestKnownBug_C41_AnotherMachineWritesLaterToAFileThatWasTakenBack` (removed), which needs root and FUSE.
`TestKnownBug_C41_AProgramReopensAFileThatWasTakenBack` (removed) needs neither: its program holds the file without opening it for writing, and reopens it through `/proc`.
A resume could set aside each staged file that differs, but cannot tell those from the ones that a power cut has torn. An edit that puts back both size and time is missed too.

**Not taken.** Taking nothing back unless the backup is gone. A restore that is cut off cannot know that, and would leave erased files in place.

**Attacked.** A real restore of 4,000 files was stopped by a signal six times while a program appended to those in place. None of 596 writes was lost, and every old file came back.

**Since 0.6.0.** What is marked as removed went with the code that it tested. Since [a stopped restore only rolls forward](../restore-rolls-forward.md), the tests of that rule stand in.
