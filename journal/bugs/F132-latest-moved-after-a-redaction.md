# F132: A mount's `latest` moved on to a newer backup in the middle of a copy

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** Its backup was redacted, and somebody listed the source's folder. One `cat` then gave Monday's and Tuesday's files, with exit 0.

**Cause.** A listing freed the link once its backup had gone.

**Fix.** The link moves only to the one backup with the same date and series, which is the redacted copy. After an erasure or an expiry it leads nowhere, since moving then would mix a copy too.

**Cost.** A mount that outlives its backup needs `--follow-latest`, or to be made anew.

**Test.** `TestF132_LatestFollowsARedactionAndNoNewerBackup`.
