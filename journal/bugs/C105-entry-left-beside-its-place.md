# C105: A resume left an entry beside its place

Fixed. The name under which an entry waits is the same in every try, and a resume removes what has it.

**Who found it.** A tester of the clients.

**How it showed.** A rollback was killed while a folder and a file changed places. The same command exited 0, and left a whole copy of the folder as `.lockvault-replaced-…`, which backups skip.

**Cause.** The name was random, and nothing recorded it.

**Fix.** It is a hash of the backup's ID and the entry's name. A resume stages that entry again, and looks for the name before it places it.

**Test.** `TestAResumeRemovesTheEntryThatAKillLeftBesideItsPlace`. It fails without the fix, and the tester's script passes with it.

**Cost.** One more `stat` for each entry that is placed. A restore that is given up still leaves it, as the manual says.
