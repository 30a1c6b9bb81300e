# C5: Two spellings were taken for two files, or one for another

Fixed. A restore goes by how a folder lists a name, and not by whether it can be opened.

**Who found it.** The review of 0.4.0.

**How it showed.** On exFAT, `--delete` removed `DOCS` after restoring `Docs` into it. A resume wrote `MARK.h` and `mark.h` into one file. A second try with `--overwrite` exited 0 with one of the two.

**Cause.** Another spelling was known only by its inode number, and FUSE gives each spelling its own. A resume opened staged files without `O_EXCL`. A file that was kept in place never met its twin in the staging.

**Fix.** The pruner spares a listed name that folds to a saved one which can be found and is not listed. If it cannot tell which that is, it deletes nothing in the folder and exits 1. On a volume that is seen to fold, patterns and left-out paths hold for every spelling.
A resume builds only on names that the staging lists exactly. A file is kept only under its own spelling, and an entry whose place is held by another name of the backup is missed.

**Tests.** `TestDeleteKnowsOtherSpellings` and `TestTwoSpellingsNeverPassForOneFile`, which need root and exfat-fuse, and the three scripts. No Mac or Windows volume was tried.

**Cost.** `--overwrite` and a resume list each folder once more.

**Attacked.** By reading, and by its scripts on exFAT. It held.
