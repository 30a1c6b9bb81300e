# C46: A resume after a kill in the final renames placed unchecked files

Fixed. Every resume hashes what is still in the hidden folder, and fetches what is missing or wrong.

**How it showed.** Found by a tester of the client. A restore was killed during its renames, and files deep in its hidden folder were then removed, changed and added. The same command exited 0 with all three faults in `DEST`.

**Cause.** A resume that found the note of the renames skipped staging altogether. The note held only a hash of the top names.

**Fix.** The note lists the paths that are about to be renamed. Those that are in `DEST` and no longer staged count as placed, and stay untouched. All else goes through the survey and the stager, as in any resume.
The list reaches into mounted volumes, which mends half of [C42](C42-kill-after-last-rename.md).

**Tests.** `TestARestoreKilledDuringItsRenamesIsFinishedByTheSameCall`. It used to demand a refusal if a placed entry had been removed, and now demands that it comes back.

**Cost.** Such a resume reads the staged files once. The note has version 2; after a kill of a build that wrote version 1, the resume needs `--overwrite`.
