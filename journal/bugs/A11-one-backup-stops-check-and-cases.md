# A11: One small backup made `check` endless, or every case take gigabytes

Fixed. `check` reads each node of extents once, and a case makes the readings of a path one at a time.

**Who found it.** The review of 0.4.0.

## How it showed

A file that repeats a chunk 2^52 times through four nodes, beside a wrong key, kept `check --read-data` from ever answering. A manifest
that named a path of 32,000 folders made each `case open` by a relative path take 1.5 GB.

## Cause

To name the damaged files, `check` visited every use of every extent. `Origin.Readings` built a string for each folder of each named path, all at once.

## Fix

`check/files.go` remembers what it found under each node of extents and for each disputed chunk. `Readings` yields its paths one by one, which also covers
backups that are stored already. A commit refuses a named path of over 4,096 bytes, which bounds the time.

## Tests

`TestOneBackupOfManyRepeatsDoesNotStopTheCheck` and `TestOneDeepPathInAManifestDoesNotTakeGigabytesFromEveryCase` in `internal/node/tests`, and
`TestTheReadingsOfADeepPathAreNotAllHeldAtOnce` in `api`.

## Cost

While it names the files of a damaged backup, `check` reads nodes of extents one at a time. A path that is given to `backup` has at most 4,096 bytes; those under it may be longer.

**Attacked.** A symlink in a machine's backup could lead a case through 32,000 folders, each looked up in turn. The search now goes by halves, and follows no link of over 4,096 bytes (`TestASymlinkThroughThousandsOfFoldersTakesFewLookups`).
Finding a file's other names took the square of the entries that share an inode's number, and kept 25,000 paths of any length. It now uses sets, and stops at 4 MiB.

Each of these tests has been seen to fail with its part of the fix taken out. That of the deep path had asserted nothing, since it returned once the commit was refused. It now demands that refusal, and goes on with the deepest path that is allowed.
