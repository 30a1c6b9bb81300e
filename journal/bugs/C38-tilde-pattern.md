# C38: A pattern such as ~mail/ left out an account's home

Fixed. `~name/` with only wildcards after it is a folder of that name.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `~backup/` and `~mail/*` left out `/var/backups` and `/var/mail`, with no note.

**Cause.** Any `~name/` was taken for that account's home, and Debian has accounts with such names.

**Fix.** That needs a further name, as in `~ana/tmp`. If the other reading would have matched, the backup says what to write.

**Test.** `TestATildeWithNothingButANameIsAFoldersName`.

**Cost.** Whoever left out a whole home as `~ana/` must write its path, and is told so.
