# C60: An absolute path could name another file

Fixed. An absolute path is the source's own, or is not in the backup.

**How it showed.** Found by a tester of the client, by reading. In a backup of `/srv`, `cat ID /etc/passwd` gave `/srv/etc/passwd`, with exit 0.

**Cause.** A path that the backup lacked was tried again without its first slash.

**Fix.** `Layout.Select` does so only for a backup that has no origin, such as a stream.

**Test.** `TestAnAbsolutePathIsNeverTakenForARelativeOne`.

**Cost.** A script that wrote `/www/index.html` for a path below the top now exits 4, and must leave the slash out. The manual never offered that form.
