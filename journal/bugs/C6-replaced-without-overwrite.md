# C6: A restore without --overwrite replaced files

Fixed. Without `--overwrite`, no rename replaces anything.

**Who found it.** The review of 0.4.0.

**How it showed.** A file saved in the destination while the restore ran, and files in `.snapshot`, were replaced with exit 0.

**Cause.** The destination was judged once, at the start, and a plain rename put the entries in place.

**Fix.** Renames to a name that should be free use `RENAME_NOREPLACE`, or look just before where that is lacking, as on NFS and Windows. A name in the way stops the restore, undoes its renames, and keeps the staging for a resume.
When `recover` finishes an earlier try of a step without `overwrite`, it replaces only what has the saved kind, size and time.

**Test.** `TestWithoutOverwriteNothingIsReplaced`, and the script `restore-replaces-without-overwrite`.

**Cost.** None on local disks.

**Attacked.** By reading, and by the random rollbacks of [C3](C3-delete-removed-what-was-left-out.md); it held. A kill between the removal of the hidden folder and the exit leaves a whole copy, perhaps without the top's mode and time, which the same command calls not empty. Some step must be the last, and to accept an equal `DEST` would break the rule that one with files needs `--overwrite`. That flag finishes it.
