# C102: A recovery deleted its own journal

Fixed. A step with `delete` spares the journals, and one that is gone all the same is written again at the end of the run.

**Who found it.** A tester of the clients.

**How it showed.** A plan rolled back `/home`, which held the operator's state folder, and another source failed. The next run had no journal, rolled `/home` back again over new work, and exited 0.

**Cause.** The journals were not in the backup, so they were deleted like any newer file.

**Fix.** The restore is told the journals' folder, and spares it by its real path. A link on the way can still be deleted, and a backup can hold a file of the journal's name, so an unfinished run also writes its journal anew if the name no longer leads to it.

**Test.** `TestARecoveryTouchesOnlyWhatIsNotBack`, with the folder there and behind a link. It fails without the fix, and the tester's script passes with it.

**Cost.** The folders on the way to the journals stay after a rollback. Behind a deleted link, a run that is killed still loses its journal.
