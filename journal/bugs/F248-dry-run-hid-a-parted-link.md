# F248: A dry run did not list a hard link that the rollback parts

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** `a/f` and `b/f` were one file. The dry run of a rollback of `a` listed nothing, and the real run left two files.

**Cause.** The dry run compared only the names that it walked.

**Fix.** It counts those against the file's links, and lists a name as `metadata` if the file has others.

**Rejected.** To leave the file alone would need proof that its other names are the backup's. A backup does not count a file's names, so a link that was made since would survive the rollback.

**Cost.** Such names come after the other changes in the list.

**Test.** `TestF248_ADryRunListsANameThatWouldBePartedFromOneNotChosen`.
