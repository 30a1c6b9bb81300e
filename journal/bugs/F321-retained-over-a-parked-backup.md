# F321: An overdue case was called retained while a parked backup held its paths

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** A locked backup held a case's paths, and so did a parked one that awaited an officer and could be erased at any time. Past its deadline the case was `retained`, which says that only locks hold it up.

**Cause.** Only a closing counted parked backups. Lists and reviews took it that they are soon committed, which is not so for one that awaits an officer or is damaged.

**Fix.** Both search those too. One that holds the paths, or cannot be read, counts as due. `case show` points to `list --parked` if all that it lists is locked and the case is not retained.

**Weighed.** Counting each such backup without a search would call a case overdue for a backup that has nothing to do with it.

**Cost.** Each look at an open case searches its sources' waiting backups again. With very many, a list runs out of time and says `unchecked`. The time was not measured.

**Test.** `TestF321_ACaseIsNotRetainedOverABackupThatAwaitsAnOfficer`.
