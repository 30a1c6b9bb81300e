# C50: An archive of some paths lacked the folders that lead to them

Fixed. `restore --tar --path` has those folders, as a restore into a folder does.

**How it showed.** Found by a tester of the client. A file from a private folder was unpacked into one that tar had made, with the mode 0755.

**Cause.** The archive was written from the chosen entries alone.

**Fix.** `snapshot/tar.go` adds the folders on the way. It leaves out the top, which would give its metadata to the folder in which the archive is unpacked.

**Test.** `TestAnArchiveOfSomePathsHasTheFoldersThatLeadToThem`.

**Cost.** Tar sets the metadata of such a folder even where it exists, unless given `--no-overwrite-dir`.
