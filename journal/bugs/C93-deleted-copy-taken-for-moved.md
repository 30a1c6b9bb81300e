# C93: A copy that was deleted at once was taken for a moved file

Fixed. An entry that is gone when its birth is asked for counts as deleted.

**How it showed.** Found by a tester of the fix of C80. While a job ran `cp -a` and `rm -rf` in the tree, 23 of 100 whole backups exited 7. Before that fix, 3 did.

**Cause.** The search for moved files asks for an entry's birth after its other stamps. If it was gone by then, that passed for a volume without births, and the copy's old modification time stood in.

**Fix.** `born` returns its error. If the entry was renamed, its folder has changed, and is searched again.

**Test.** `TestACopyThatIsDeletedAsItIsExaminedIsNotTakenForAMovedFile`.

**Cost.** A rename at that moment of the last search eludes it, as in [C80](C80-file-eludes-second-look.md).
