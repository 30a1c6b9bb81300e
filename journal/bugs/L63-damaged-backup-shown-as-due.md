# L63: A case showed a damaged backup as due

Fixed. It is shown as `unreadable`, and `case redact` leaves it and goes on.

**Who found it.** A tester of the core.

**How it showed.** A backup had lost a chunk at both sites. `case show` called it `due`, and `case redact` exited 6, and then 1 for ever, before its later rounds.

**Cause.** The catalog refuses to copy a backup that is marked `damaged`, but the search knew only of lists of files that it could not read.

**Fix.** A search gives a marked backup as one that can only be erased whole.

**Test.** `TestDataLostAtBothSitesIsNamedAndSentAgain`. It fails without the fix, and the tester's script passes with it.

**Cost.** None.
