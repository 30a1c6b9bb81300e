# C90: A file that an `FS` listed and then denied was dropped without an error

Fixed. It counts as unreadable while its folder still lists it, as on a disk.

**How it showed.** Found by a tester of the client. With `client.FromFS`, a file whose `Open` gave `fs.ErrNotExist` was left out, and `Backup` returned nil.

**Cause.** That error was taken for a deletion.

**Fix.** The folder is listed again first.

**Test.** `TestR17_AFileThatAnFSListsAndDeniesIsNamed`. `TestR17_LossesAreNamedAndMarked` had asserted the bug; its deleted file now leaves the listing too.

**Cost.** One more `ReadDir` for each such file.
