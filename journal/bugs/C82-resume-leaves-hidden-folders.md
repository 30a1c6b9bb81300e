# C82: A resume left hidden folders inside a quota project

Fixed. A resume first removes the stagings that the earlier try's second round had marked.

**How it showed.** Found by a tester of the client. A rollback in an XFS project was killed during its renames. The same command exited 0, and 38 hidden folders with replaced files stayed for good.

**Cause.** The resume found those folders' files right, needed no staging there, and dropped the marks that led to the old ones.

**Fix.** `dropApart` in `restore/volumes.go` follows the marks before anything else, also through mounts.

**Test.** `TestAResumeRemovesTheHiddenFoldersOfASecondRound`.

**Cost.** What was staged in a project is fetched again.
