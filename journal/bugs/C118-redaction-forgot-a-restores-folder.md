# C118: A redacted copy could forget that it was made during a restore

Fixed. A redacted copy keeps the name of a restore's hidden folder in its record of what was left out.

**Who found it.** A developer, by reading the code.

**How it showed.** A redaction cuts each path of that record short at the first part in which a redacted name stands. A name such as `12` or `restore` stands in the hidden folder's name by chance, so that was dropped. A restore goes by it to refuse a backup of its own unfinished work, and would have accepted the copy.

**Fix.** `blurred` keeps a last part that has exactly the form of such a name, unless it is what was redacted. It holds only a backup's ID and a hash. Folders above it are cut as before.

**Test.** `TestARedactedCopyStillNamesARestoresHiddenFolder`, which fails without the fix.

**Cost.** None.
